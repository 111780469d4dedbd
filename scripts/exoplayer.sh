#!/usr/bin/env bash
# scripts/exoplayer.sh ADDRESS SECONDS [JAVA_OPTION...]: real ExoPlayer plays under Robolectric, and says what it does on standard error.
# An http:// address goes to a bare player, and a swarmcast:// link to the Android library's example. `make android` builds it.
# $CLASSES names another classes.jar. Android's native libraries cannot load here, so this machine's stands in.
set -euo pipefail
root=$(realpath "$(dirname "$0")/..")
out=$root/target/android
exec java -XX:TieredStopAtLevel=1 -XX:+UseSerialGC -Drobolectric.offline=true -Drobolectric.dependency.dir="$out/tools/sdk" \
    -Dhttp.agent='Dalvik/2.1.0 (Linux; U; Android 14)' \
    -Djna.library.path="$root/target/debug" -Daddress="$1" -Dseconds="$2" "${@:3}" \
    -cp "${CLASSES:-$out/classes.jar}:$out/screen.jar:$out/tools/lib/*:$out/tools/api/*" \
    org.junit.runner.JUnitCore Screen
