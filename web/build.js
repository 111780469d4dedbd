// Bundles the player into dist/, and fails if a viewer would have to download too much.

import { copyFileSync, readFileSync, writeFileSync } from "node:fs";
import { gzipSync } from "node:zlib";
import { build } from "esbuild";
import { notices } from "./notices.js";

const MOST_GZIPPED_BYTES = 400_000;

await build({
  entryPoints: ["src/element.js"],
  outfile: "dist/swarmcast.js",
  bundle: true,
  minify: true,
  target: "es2022",
  loader: { ".css": "text", ".html": "text" },
  banner: {
    js: "/*! Swarmcast (MIT or Apache-2.0), with mpegts.js (Apache-2.0) and others: see notices.txt */",
  },
  // The glue's fallback address for the module, which we never use.
  define: { "import.meta.url": '""' },
});
copyFileSync("core/core_bg.wasm", "dist/swarmcast.wasm");
copyFileSync("index.html", "dist/index.html");
writeFileSync("dist/notices.txt", notices());

const downloaded = ["index.html", "swarmcast.js", "swarmcast.wasm"];
const sizes = downloaded.map((name) => gzipSync(readFileSync(`dist/${name}`)).length);
const total = sizes.reduce((sum, size) => sum + size);
console.log(`web/dist is ${Math.round(total / 1000)} kB gzipped.`);
if (total > MOST_GZIPPED_BYTES) {
  throw new Error(`the bundle may be ${MOST_GZIPPED_BYTES / 1000} kB at most`);
}
