#!/usr/bin/env bash
# Runs fuzz targets side by side, a core each. What they learn and find stays in target/fuzz.
# usage: fuzz.sh SECONDS [TARGET]...
set -euo pipefail
cd "$(dirname "$0")/.."
. scripts/rust-path.sh

seconds=$1
shift
# shellcheck disable=SC2046 # One word for each target.
(($# > 0)) || set -- $(ls crates/fuzz/corpus)
if ! cargo fuzz --version &>/dev/null; then
    echo "Installing cargo-fuzz."
    cargo install --locked cargo-fuzz
fi

# Safe Rust needs no sanitizer, and so no nightly compiler. Overflow checks are on.
cargo fuzz build --fuzz-dir crates/fuzz --features libfuzzer --sanitizer none --target-dir target/fuzz
program=target/fuzz/$(rustc -vV | sed -n 's/^host: //p')/release/fuzz

pids=()
for name; do
    work=target/fuzz/$name
    mkdir -p "$work/corpus"
    FUZZ_TARGET=$name "$program" "$work/corpus" "crates/fuzz/corpus/$name" -max_total_time="$seconds" \
        -max_len=65536 -len_control=5 -timeout=20 -close_fd_mask=1 -artifact_prefix="$work/" &>"$work/log" &
    pids+=($!)
done

status=0
for name; do
    log=target/fuzz/$name/log
    if wait "${pids[0]}"; then
        echo "$name: $(grep DONE "$log")"
    else
        echo "$name failed. Mend it, and copy the input to crates/fuzz/corpus/$name:"
        grep -A3 'panicked at\|written to' "$log" || tail "$log"
        status=1
    fi
    pids=("${pids[@]:1}")
done
exit $status
