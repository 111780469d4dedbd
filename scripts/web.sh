#!/usr/bin/env bash
# Builds the player into web/dist, and its ES modules into web/lib.
# `scripts/setup.sh web` installs what it needs.
set -euo pipefail
cd "$(dirname "$0")/.."
. scripts/rust-path.sh

target=wasm32-unknown-unknown

# module PROFILE FLAGS FOLDER FILE CARGO_OPTION...
module() {
    local build=(build --locked --profile "$1" --target "$target" "${@:5}")
    if [[ -d $(rustc --print target-libdir --target "$target") ]]; then
        RUSTFLAGS=$2 cargo "${build[@]}"
    else
        # Debian's Rust has no such target either, but it has the sources to build one from.
        linker=$(compgen -c wasm-ld | sort -V | tail -1)
        PATH=/usr/bin:$PATH RUSTC=/usr/bin/rustc RUSTC_BOOTSTRAP=1 RUSTFLAGS="$2 -C linker=$linker" \
            /usr/bin/cargo "${build[@]}" -Zbuild-std=std,panic_abort
    fi
    cargo run --quiet --locked --profile tool --package swarmcast-web --example bindgen -- \
        "${CARGO_TARGET_DIR:-target}/$target/$1/$4.wasm" "$3"
}
{
    module wasm-portable "" web/core/portable swarmcast_web --package swarmcast-web
    module wasm-portable "" web/core/opening examples/opening --package swarmcast-opening --example opening
} &
module wasm "-C target-feature=+simd128" web/core swarmcast_web --package swarmcast-web
wait $!
# One copy of the JavaScript glue serves both.
cmp web/core/core.js web/core/portable/core.js

cd web
[[ node_modules/.package-lock.json -nt package-lock.json ]] || npm ci --no-audit --no-fund
node build.js
