// Bundles the player: into dist/ for a script tag, and into lib/ as ES modules. It fails if a viewer
// would have to download too much.

import { copyFileSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { gzipSync } from "node:zlib";
import { build } from "esbuild";
import { notices } from "./notices.js";
import { OLDEST, asText, plainMembers } from "./older-engines.js";
import { trimmedMpegts } from "./trim-mpegts.js";

const MOST_GZIPPED_BYTES = 400_000;

const { version } = JSON.parse(readFileSync("package.json"));
if (!readFileSync("../Cargo.toml", "utf8").includes(`\nversion = "${version}"`)) {
  throw new Error("package.json and Cargo.toml must have the same version");
}

const common = {
  ...trimmedMpegts,
  plugins: [...trimmedMpegts.plugins, asText, plainMembers],
  bundle: true,
  target: OLDEST,
  loader: { ".wasm": "binary", ".gz": "binary" },
  banner: {
    js: "/*! Swarmcast (MIT or Apache-2.0), with a modified mpegts.js (Apache-2.0) and others: see notices.txt */",
  },
};
/** mpegts.js calls the window `self`, which a page's script can overwrite. */
const pageScope = { define: { self: "globalThis" } };

for (const folder of ["core", "core/opening"]) {
  writeFileSync(
    `${folder}/core_bg.wasm.gz`,
    gzipSync(readFileSync(`${folder}/core_bg.wasm`), { level: 9 }),
  );
}

await build({
  ...common,
  entryPoints: ["src/worker/main.js"],
  outfile: "dist/swarmcast-worker.js",
  minify: true,
});
copyFileSync("dist/swarmcast-worker.js", "core/worker.txt");
await build({
  ...common,
  entryPoints: { swarmcast: "src/script.js", "swarmcast-hls": "src/hls/script.js" },
  outdir: "dist",
  minify: true,
  conditions: ["script-tag"],
});
await build({
  ...common,
  entryPoints: {
    "swarmcast-ts": "src/transmuxer-script.js",
    "swarmcast-rewind": "src/rewind/index.js",
  },
  ...pageScope,
  outdir: "dist",
  format: "esm",
  minify: true,
});
rmSync("lib", { recursive: true, force: true });
await build({
  ...common,
  entryPoints: { index: "src/index.js", element: "src/element.js", hls: "src/hls/index.js" },
  // A site's bundler has a target of its own.
  plugins: [...trimmedMpegts.plugins, asText],
  target: "es2022",
  ...pageScope,
  outdir: "lib",
  format: "esm",
  splitting: true,
});
for (const name of ["index.d.ts", "element.d.ts"]) copyFileSync(`src/${name}`, `lib/${name}`);
copyFileSync("src/hls/index.d.ts", "lib/hls.d.ts");
for (const name of ["LICENSE-MIT", "LICENSE-APACHE"]) copyFileSync(`../${name}`, `lib/${name}`);
copyFileSync("core/core_bg.wasm", "dist/swarmcast.wasm");
copyFileSync("core/portable/core_bg.wasm", "dist/swarmcast-portable.wasm");
copyFileSync("core/opening/core_bg.wasm", "dist/swarmcast-opening.wasm");
copyFileSync("core/loader/core_bg.wasm", "dist/swarmcast-loader.wasm");
const inline = { entryPoints: ["src/inline.js"], banner: {}, minify: true, write: false };
const [{ text: headStart }] = (await build({ ...common, ...inline })).outputFiles;
// Viewers need neither its indentation nor its lines of comment.
const page = readFileSync("index.html", "utf8").replace(/^ *(\/\/.*\n|\/\*.*\*\/\n)|^ +/gm, "");
writeFileSync(
  "dist/index.html",
  page.replace(' id="head-start">', () => `>${headStart}`),
);
writeFileSync("dist/notices.txt", notices());

const downloaded = ["index.html", "swarmcast.js", "swarmcast.wasm"];
const sizeOf = (name) => gzipSync(readFileSync(`dist/${name}`)).length;
const total = downloaded.map(sizeOf).reduce((sum, size) => sum + size);
const kB = (bytes) => `${Math.round(bytes / 1000)} kB`;
const [ts, opening] = ["swarmcast-ts.js", "swarmcast-opening.wasm"].map(sizeOf).map(kB);
console.log(`web/dist is ${kB(total)} gzipped. MPEG-TS adds ${ts}, and a quick start ${opening}.`);
if (total > MOST_GZIPPED_BYTES) {
  throw new Error(`the bundle may be ${MOST_GZIPPED_BYTES / 1000} kB at most`);
}
