import { writeFileSync } from "node:fs";
import { build } from "esbuild";
import { here } from "../../test/rig/network.js";
import { CONSTANTS } from "../rival/index.js";

/** Bundles a system's page into `folder`, as a broadcaster would. */
export async function buildPage(name, folder) {
  await build({
    entryPoints: { page: here(`../../bench/hls/${name}.js`) },
    outdir: folder,
    alias: {
      "shaka-player": here("../../../target/tools/shaka-player.js"),
      "our-loader": here("../../lib/hls.js"),
    },
    define: CONSTANTS,
    format: "esm",
    bundle: true,
    splitting: true,
    minify: true,
  });
  const html = `<!doctype html><link rel="icon" href="data:,">
    <body><script type="module" src="page.js"></script>`;
  writeFileSync(`${folder}/index.html`, html);
}
