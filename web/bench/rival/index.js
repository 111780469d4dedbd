// A broadcast by HLS, with p2p-media-loader in the viewers' browsers.

import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { build } from "esbuild";
import { scratchFolder, start, startSite } from "../../test/rig/broadcast.js";
import { playClip } from "../../test/rig/clip.js";
import { here } from "../../test/rig/network.js";

const SEGMENTER = `-loglevel error -analyzeduration 200k -f mpegts -i - -c copy -f hls -hls_time 1
  -hls_list_size 12 -hls_flags delete_segments+temp_file`;

/** The best of six tunings, in journal 5950. $TUNING, which is JSON, takes its place. */
const BEST = {
  urgentBufferThreshold: 2,
  simultaneousP2PDownloads: 6,
  p2pNotReceivingBytesTimeoutMs: 5000,
};
/** What its pages are bundled with. Its makers' own bundles leave the diagnostics out too. */
export const CONSTANTS = {
  TUNING: process.env.TUNING ?? JSON.stringify(BEST),
  __P2PML_DIAGNOSTICS__: "false",
};

/** Bundles the page as a broadcaster would, and returns its folder. */
export async function buildPage(network) {
  const folder = scratchFolder(network);
  await build({
    entryPoints: [here("../../bench/rival/page.js")],
    outfile: `${folder}/page.js`,
    define: CONSTANTS,
    bundle: true,
    minify: true,
  });
  writeFileSync(
    `${folder}/index.html`,
    '<!doctype html><link rel="icon" href="data:,"><body><script src="page.js"></script>',
  );
  return folder;
}

/** One host serves the segments, the tracker and STUN, just as ours does all three. It has no cap. */
export async function startOrigin(host, frames) {
  const folder = scratchFolder(host.network);
  await startSite(host, folder);
  await once(host.spawn(process.execPath, [here("../../bench/rival/tracker.js")]).stdout, "data");
  await start(host, ["tracker", `swarmcast://${"00".repeat(32)}@${host.ip}:1`]);
  const segmenter = host.spawn("ffmpeg", [...SEGMENTER.split(/\s+/), `${folder}/live.m3u8`]);
  const began = Date.now();
  playClip(frames, segmenter.stdin, began);
  return { link: host.ip, began };
}
