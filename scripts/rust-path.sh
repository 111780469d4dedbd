# shellcheck shell=sh
# Sourced: puts rustup's toolchain, if there is one, ahead of a system Rust that may be too old.
if [ -x "${CARGO_HOME:-$HOME/.cargo}/bin/cargo" ]; then
    PATH="${CARGO_HOME:-$HOME/.cargo}/bin:$PATH"
fi
