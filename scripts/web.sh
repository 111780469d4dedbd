#!/usr/bin/env bash
# Builds the player into web/dist, and its ES modules into web/lib.
# `scripts/setup.sh web` installs what it needs.
set -euo pipefail
cd "$(dirname "$0")/.."
. scripts/rust-path.sh

target=wasm32-unknown-unknown

(cd web; [[ node_modules/.package-lock.json -nt package-lock.json ]] || npm ci --no-audit --no-fund)
wasm_opt=web/node_modules/.bin/wasm-opt

# Every browser that has SIMD has these too. The portable modules use nothing beyond WebAssembly 1.0.
simd="-C target-feature=+simd128,+bulk-memory,+sign-ext,+nontrapping-fptoint"
# Rust's own library comes compiled with them, so they are rewritten afterwards.
in_library=(--enable-bulk-memory --enable-sign-ext --enable-nontrapping-float-to-int)
lowering=(--signext-lowering --llvm-nontrapping-fptoint-lowering --llvm-memory-copy-fill-lowering)
# Inlining would make it compress worse.
shrinking=(-O2 -ocimfs 0 -aimfs 0 -fimfs 0)

# module PROFILE FLAGS FOLDER FILE CARGO_OPTION...
module() {
    local build=(build --locked --profile "$1" --target "$target" "${@:5}")
    local built=${CARGO_TARGET_DIR:-target}/$target/$1/$4 core=$3/core_bg.wasm features=(--mvp-features)
    # A page cannot print where a panic was, and those places take 5 kB of its download.
    local -x RUSTC_BOOTSTRAP=1 RUSTFLAGS="-C target-cpu=mvp -Z location-detail=none $2"
    if [[ -d $(rustc --print target-libdir --target "$target") ]]; then
        cargo "${build[@]}"
    else
        # Debian's Rust has no such target either, but it has the sources to build one from.
        linker=$(compgen -c wasm-ld | sort -V | tail -1)
        PATH=/usr/bin:$PATH RUSTC=/usr/bin/rustc RUSTFLAGS="$RUSTFLAGS -C linker=$linker" \
            /usr/bin/cargo "${build[@]}" -Zbuild-std=std,panic_abort
    fi
    [[ $3/done -nt $built.wasm && $3/done -nt scripts/web.sh && $3/done -nt $bindgen ]] && return
    # With the library's list of features, wasm-bindgen would use reference types.
    $wasm_opt -g --strip-target-features "$built.wasm" -o "$built.plain.wasm"
    node web/mute-panics.js "$built.plain.wasm"
    "$bindgen" "$built.plain.wasm" "$3"
    # Its fallback address for the core is never used, but a site's bundler would look for the file.
    sed -i.bak 's/new URL(.*import\.meta\.url)/undefined/' "$3/core.js"
    if [[ $2 ]]; then
        features=(--enable-simd "${in_library[@]}")
    else
        $wasm_opt "${in_library[@]}" "${lowering[@]}" "$core" -o "$core"
    fi
    $wasm_opt "${features[@]}" "${shrinking[@]}" "$core" -o "$core"
    node web/order-functions.js "$core"
    $wasm_opt "${features[@]}" --reorder-functions-by-name --strip-producers "$core" -o "$core"
    touch "$3/done"
}

cargo build --quiet --locked --profile tool --package swarmcast-web --example bindgen
bindgen=${CARGO_TARGET_DIR:-target}/tool/examples/bindgen
{
    module wasm-portable "" web/core/portable swarmcast_web --package swarmcast-web
    module wasm-portable "" web/core/opening examples/opening --package swarmcast-opening --example opening
    module wasm-portable "" web/core/loader examples/loader --package swarmcast-loader --example loader
} &
module wasm "$simd" web/core swarmcast_web --package swarmcast-web
wait $!
# One copy of the JavaScript glue serves both.
cmp web/core/core.js web/core/portable/core.js

cd web
node build.js
