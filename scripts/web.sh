#!/usr/bin/env bash
# Builds the player into web/dist. `scripts/setup.sh web` installs what it needs.
set -euo pipefail
cd "$(dirname "$0")/.."
. scripts/rust-path.sh

target=wasm32-unknown-unknown
build=(build --locked --profile wasm --target "$target" --package swarmcast-web)
flags="-C target-feature=+simd128"
if [[ -d $(rustc --print target-libdir --target "$target") ]]; then
    RUSTFLAGS=$flags cargo "${build[@]}"
else
    # Debian's Rust has no such target either, but it has the sources to build one from.
    linker=$(compgen -c wasm-ld | sort -V | tail -1)
    PATH=/usr/bin:$PATH RUSTC=/usr/bin/rustc RUSTC_BOOTSTRAP=1 RUSTFLAGS="$flags -C linker=$linker" \
        /usr/bin/cargo "${build[@]}" -Zbuild-std=std,panic_abort
fi
cargo run --quiet --locked --package swarmcast-web --example bindgen -- \
    "${CARGO_TARGET_DIR:-target}/$target/wasm/swarmcast_web.wasm" web/core

cd web
[[ node_modules/.package-lock.json -nt package-lock.json ]] || npm ci --no-audit --no-fund
node build.js
