// `node older-engine.js BINDING PYTHON`: one more Qt WebEngine, such as a PySide from PyPI.
// Those have no H.264, so the stream is VP9. Run it after `make browser-rig`, under `unshare --map-root-user --net`.
// On Python 3.7, PySide2 5.11.2 has Chromium 65, 5.12.6 has 69, and 5.14.2.3 has 77. On 3.9, PySide6 6.3.2 has 94.

import assert from "node:assert/strict";
import { existsSync, writeFileSync } from "node:fs";
import { test } from "node:test";
import { Origin } from "./rig/broadcast.js";
import { clipPath } from "./rig/clip.js";
import { ReportingSite, qt } from "./rig/engines.js";
import { eventually } from "./rig/polling.js";
import { Stage } from "./rig/stage.js";

const engine = qt(...process.argv.slice(2));
const VP9 = "-an -c:v libvpx-vp9 -deadline realtime -cpu-used 8 -b:v 500k -g 50";
const clip = clipPath(120, 2, 500);

test("it plays, and takes the stream from another", async (t) => {
  const stage = new Stage(t);
  const origin = await Origin.start(await stage.host(), undefined, ["--cap", "3Mbit"]);
  const output =
    "-movflags empty_moov+default_base_moof+frag_keyframe -frag_duration 200000 -f mp4 -";
  const command = `-v error -re -i ${clip} ${VP9} ${output}`.split(" ");
  stage.network.spawn("ffmpeg", command).stdout.pipe(origin.process.stdin);
  const site = await ReportingSite.start(stage);
  const giver = await site.watch(engine, origin.link);
  await giver.expectPlay(1);
  const taker = await site.watch(engine, origin.link, { attributes: 'peers="take"' });
  await taker.expectPlay(1);
  await eventually(() => giver.now.forwarded > 300_000);
  t.diagnostic(JSON.stringify([await giver.expectPlay(4), await taker.expectPlay(4)]));
});

/** A site that has the clip as live HLS. */
async function siteWithHls(stage) {
  const site = await ReportingSite.start(stage);
  const output = `-f hls -hls_time 2 -hls_segment_type fmp4 -hls_flags temp_file ${site.folder}/v.m3u8`;
  stage.network.spawn("ffmpeg", `-v error -re -i ${clip} ${VP9} ${output}`.split(" "));
  const variant = '#EXT-X-STREAM-INF:BANDWIDTH=600000,CODECS="vp09.00.10.08"';
  writeFileSync(`${site.folder}/live.m3u8`, `#EXTM3U\n${variant}\nv.m3u8\n`);
  await eventually(() => existsSync(`${site.folder}/v3.m4s`));
  return site;
}

test("it gets the fallback when it cannot run the player", async (t) => {
  const site = await siteWithHls(new Stage(t));
  const screen = await site.watch(engine, `swarmcast://${"ab".repeat(32)}@198.18.99.2:7350`, {
    attributes: 'fallback="live.m3u8" hls-js="hls.min.js"',
    prelude: 'if ("signal" in Request.prototype) delete window.WebAssembly',
  });
  const { isSupported, showsFallback } = await screen.expectPlay(3);
  assert(showsFallback && !isSupported);
});

test("the loader for hls.js takes segments from the swarm", async (t) => {
  const stage = new Stage(t);
  const site = await siteWithHls(stage);
  const flags = ["--input", `${site.url}/live.m3u8`, "--public-input"];
  const { link } = await Origin.start(await stage.host(), undefined, flags);
  writeFileSync(
    `${site.folder}/loader.html`,
    `<video muted autoplay></video><script src="hls.min.js"></script><script src="swarmcast-hls.js"></script>
     <script>const hls = new Hls(), swarm = SwarmcastHls.attachSwarm(hls, { link: "${link}" });
     hls.attachMedia(document.querySelector("video")); hls.loadSource("live.m3u8");
     setInterval(() => console.log("saved " + swarm.stats.fromSwarm), 500)</script>`,
  );
  let saved = 0;
  const hear = (line) => (saved = Number(/saved (\d+)/.exec(line)?.[1] ?? saved));
  await engine(await stage.host({ filters: true }), `${site.url}/loader.html`, hear);
  await eventually(() => saved > 300_000);
});
