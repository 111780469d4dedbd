#!/bin/sh
# other-release.sh [COMMIT]: builds target/other-release/swarmcast, for the audit to mix with this one.
# Without a commit it is a stand-in for the next release: this code, also speaking a later version of the protocol.
# other-release.sh --old: builds swarmcast-0.4 beside that. It speaks only protocol 1, and must be told to upgrade.
set -eu
cd "$(dirname "$0")/.."
. scripts/rust-path.sh

out=target/other-release
name=swarmcast
if [ "${1-}" = --old ]; then
  name=swarmcast-0.4
  [ ! -x "$out/$name" ] || exit 0
  set -- b1cd8a3c
fi
rm -rf "$out/source"
mkdir -p "$out/source"
versions=crates/wire/src/messages/version.rs
if [ $# -gt 0 ]; then
  git archive "$1" | tar -xm -C "$out/source"
else
  tar -c Cargo.* crates deploy docs README.md | tar -xm -C "$out/source"
  sed -i -E '/const SUPPORTED/ s/newest: ([0-9]+)/newest: \1 + 1/' "$out/source/$versions"
  grep -q 'newest: [0-9]* + 1' "$out/source/$versions"
fi

version() {
  sed -nE "/const SUPPORTED/ s/.*$1: ([0-9]+).*/\1/p" "$2/$versions"
}
if [ $name = swarmcast ] && [ "$(version newest "$out/source")" -lt "$(version oldest .)" ]; then
  echo "$1 has no protocol version in common with this code, so the two cannot be mixed. See: make audit DRILLS=old_release" >&2
  exit 1
fi
# In our own target folder, Cargo would take one tree's crates for the other's.
cargo build --locked --manifest-path "$out/source/Cargo.toml" --target-dir "$out/target" --package swarmcast
cp "$out/target/debug/swarmcast" "$out/$name"
