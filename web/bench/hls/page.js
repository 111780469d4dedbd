import { writeFileSync } from "node:fs";
import { build } from "esbuild";
import { here } from "../../test/rig/network.js";

/** Bundles a system's page into `folder`, as a broadcaster would. */
export async function buildPage(name, folder) {
  const core = "node_modules/p2p-media-loader-core/dist/p2p-media-loader-core.es.js";
  await build({
    entryPoints: { page: here(`../../bench/hls/${name}.js`) },
    outdir: folder,
    alias: {
      "p2p-media-loader-core": here(`../../bench/${core}`),
      "shaka-player": here("../../../target/tools/shaka-player.js"),
      "our-loader": here("../../lib/hls.js"),
    },
    format: "esm",
    bundle: true,
    splitting: true,
    minify: true,
  });
  const html = `<!doctype html><link rel="icon" href="data:,">
    <body><script type="module" src="page.js"></script>`;
  writeFileSync(`${folder}/index.html`, html);
}
