#!/usr/bin/env bash
# Builds the Swift package in target/swift. It needs a Mac with Xcode and rustup.
set -euo pipefail
cd "$(dirname "$0")/.."
. scripts/rust-path.sh

out=target/swift
rm -rf $out
mkdir -p $out/headers $out/Sources/Swarmcast
cargo build --locked --package swarmcast-ffi
cargo run --quiet --locked --profile tool --package swarmcast-bindgen --features generator -- \
    generate target/debug/libswarmcast_ffi.dylib --language swift --out-dir $out/headers --no-format
mv $out/headers/Swarmcast.swift $out/Sources/Swarmcast
mv $out/headers/SwarmcastFFI.modulemap $out/headers/module.modulemap

libraries=()
for target in aarch64-apple-{ios,ios-sim,tvos,tvos-sim,darwin}; do
    rustup target add $target
    cargo rustc --locked --profile dist --package swarmcast-ffi --target $target --crate-type staticlib
    libraries+=(-library "target/$target/dist/libswarmcast_ffi.a" -headers "$out/headers")
done
xcodebuild -create-xcframework "${libraries[@]}" -output $out/SwarmcastFFI.xcframework
rm -r $out/headers
cp bindings/swift/* LICENSE-* $out
