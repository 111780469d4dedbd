#!/usr/bin/env bash
# scripts/cross.sh TARGET ARGUMENT...: `cargo build` for another platform, into target/TARGET.
# `scripts/setup.sh cross` installs what it needs.
# With CHECK=1 it is `cargo check`. For Windows, that needs only `scripts/setup.sh windows`.
set -euo pipefail
cd "$(dirname "$0")/.."
. scripts/rust-path.sh

target=$1
shift
PATH=$PWD/target/tools/bin:$PATH
case $target in
# Zig links against an old glibc, so that one program runs on Debian 10, RHEL 8 and everything since.
*-linux-gnu*) command=(zigbuild --target "$target.2.28") ;;
*-apple-darwin) command=(zigbuild --target "$target") ;;
*) command=(build --target "$target") ;;
esac
if [[ ${CHECK:-} ]]; then command=(check --target "$target"); fi

# Debian's Rust has the sources of every target's library, for when rustup cannot fetch one.
if ! [[ -d $(rustc --print target-libdir --target "$target") ]]; then
    export PATH=$PWD/target/tools/bin:/usr/bin:$PATH RUSTC=/usr/bin/rustc RUSTC_BOOTSTRAP=1
    command+=(-Zbuild-std)
    # It lacks the tool that strips Apple's executables.
    if [[ $target == *-apple-* ]]; then export CARGO_PROFILE_DIST_STRIP=false; fi
fi
exec cargo "${command[@]}" --locked "$@"
