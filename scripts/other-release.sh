#!/bin/sh
# other-release.sh [COMMIT]: builds target/other-release/swarmcast, for the audit to mix with this one.
# Without a commit it is a stand-in for the next release: this code, also speaking a later version of the protocol.
set -eu
cd "$(dirname "$0")/.."
. scripts/rust-path.sh

out=target/other-release
rm -rf "$out/source"
mkdir -p "$out/source"
if [ $# -gt 0 ]; then
  git archive "$1" | tar -xm -C "$out/source"
else
  tar -c Cargo.* crates deploy docs README.md | tar -xm -C "$out/source"
  versions=$out/source/crates/wire/src/messages/version.rs
  sed -i -E '/const SUPPORTED/ s/newest: ([0-9]+)/newest: \1 + 1/' "$versions"
  grep -q 'newest: [0-9]* + 1' "$versions"
fi
# In our own target folder, Cargo would take one tree's crates for the other's.
cargo build --locked --manifest-path "$out/source/Cargo.toml" --target-dir "$out/target" --package swarmcast
cp "$out/target/debug/swarmcast" "$out/swarmcast"
