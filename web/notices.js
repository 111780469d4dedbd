// Gathers the licences of all that is in the bundle, which must go wherever it goes.

import { execFileSync } from "node:child_process";
import { readFileSync, readdirSync } from "node:fs";
import { basename, dirname, join } from "node:path";

const lines = (command, args) =>
  execFileSync(command, args, { encoding: "utf8", maxBuffer: 1 << 26 })
    .trim()
    .split("\n");

function crateFolders() {
  const target = "wasm32-unknown-unknown";
  const tree = `tree -q -p swarmcast-web -p swarmcast-loader --target ${target} -e normal,no-proc-macro --prefix none`;
  const linked = new Set(lines("cargo", tree.split(" ")).map((it) => it.split(" ", 2).join(" ")));
  const metadata = `metadata -q --format-version 1 --filter-platform ${target}`;
  return JSON.parse(lines("cargo", metadata.split(" "))[0])
    .packages.filter((it) => it.source && linked.has(`${it.name} v${it.version}`))
    .map((it) => dirname(it.manifest_path));
}

/** The packages that are bundled. Whoever installs ours needs no other. */
const BUNDLED = '[name="mpegts.js"], [name="mpegts.js"] *, [name="@svta/cml-608"]';
const npmFolders = () => JSON.parse(lines("npm", ["query", BUNDLED]).join("")).map((it) => it.path);

/** Each licence's text once, under the packages that it covers. */
export function notices() {
  const covered = new Map();
  for (const folder of [...crateFolders(), ...npmFolders()]) {
    const files = readdirSync(folder, { withFileTypes: true });
    for (const { name } of files.filter(
      (it) => it.isFile() && /^(licen[cs]e|notice)/i.test(it.name),
    )) {
      const text = readFileSync(join(folder, name), "utf8").trim();
      covered.set(text, [...(covered.get(text) ?? []), basename(folder)]);
    }
  }
  return [...covered]
    .map(([text, names]) => `==== ${names.join(", ")} ====\n\n${text}\n`)
    .join("\n");
}
