#!/usr/bin/env bash
# Fails if a crate, or an npm package that the player ships, has no licence that deny.toml allows.
set -euo pipefail
cd "$(dirname "$0")/.."
. scripts/rust-path.sh

cargo deny --locked check licenses bans

allowed=$(sed -n '/^allow = \[$/,/^]/s/^ *"\(.*\)",/:not([license="\1"])/p' deny.toml | tr -d '\n')
cd web
# shellcheck disable=SC2016 # The dollars are JavaScript's.
npm query "[name=\"mpegts.js\"]$allowed, [name=\"mpegts.js\"] *$allowed" | node -e '
    const refused = JSON.parse(require("node:fs").readFileSync(0));
    for (const it of refused) console.error(`error: ${it.pkgid} has the licence ${it.license}`);
    process.exitCode = refused.length > 0 ? 1 : 0;'
echo "npm licences ok"
