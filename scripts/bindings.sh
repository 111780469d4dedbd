#!/usr/bin/env bash
# Generates the Kotlin and Swift sources, and builds the Kotlin jar, all in target/bindings.
# The jar holds the libraries in the folder $NATIVES, or else one built for this machine.
set -euo pipefail
cd "$(dirname "$0")/.."
. scripts/rust-path.sh

out=target/bindings
case $(uname) in
Darwin) library=libswarmcast_ffi.dylib platform=darwin ;;
*) library=libswarmcast_ffi.so platform=linux ;;
esac

cargo build --locked --package swarmcast-ffi
for language in kotlin swift; do
    cargo run --quiet --locked --profile tool --package swarmcast-bindgen --features generator -- \
        generate "target/debug/$library" --language $language --out-dir $out/$language --no-format
done

natives=${NATIVES:-$out/natives}
if [[ -z ${NATIVES:-} ]]; then
    # JNA looks in a folder such as linux-x86-64.
    folder=$natives/$platform-$(uname -m | sed 's/_/-/; s/arm64/aarch64/')
    mkdir -p "$folder"
    cp "target/debug/$library" "$folder"
fi
rm -rf $out/jar
mvn --batch-mode --quiet --file bindings/kotlin package -Dnatives="$(realpath "$natives")"
