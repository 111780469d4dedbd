#!/usr/bin/env bash
# Compiles the Android library's classes, its example and the rig that tests them, in target/android.
# It needs the Kotlin source that `scripts/bindings.sh` generates.
set -euo pipefail
cd "$(dirname "$0")/.."

out=$PWD/target/android
tools=$out/tools
if [[ ! $tools/done -nt bindings/android/pom.xml ]]; then
    echo "Fetching Media3, Robolectric and Android's classes with Maven, in target/android."
    rm -rf "$tools"
    mvn --batch-mode --quiet --file bindings/android -Dout="$tools" dependency:copy-dependencies dependency:copy
    for aar in "$tools"/lib/*.aar; do (cd "$tools" && jar xf "$aar" classes.jar && mv classes.jar "${aar%.aar}.jar"); done
    touch "$tools/done"
fi

# compile JAR MODULE SOURCE...
compile() {
    local jars=("$tools"/{lib,api}/*.jar "$out"/*.jar)
    java -cp "$tools/lib/*" org.jetbrains.kotlin.cli.jvm.K2JVMCompiler -no-stdlib -no-reflect -nowarn \
        -cp "$(IFS=: && echo "${jars[*]}")" -d "$out/$1" -module-name "${@:2}"
}
shopt -s nullglob
rm -f "$out"/*.jar
compile classes.jar swarmcast target/bindings/kotlin bindings/android/src
compile screen.jar screen bindings/android/{example,test}
