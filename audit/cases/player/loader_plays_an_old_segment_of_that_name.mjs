// A packager uses ten names in turn, as `-segment_wrap 10` does. The site stops loading for 16 s, as for an
// advertisement. The loader then gives hls.js the last round's segments, 20 s old, for the new ones (P107, P418).
// Controls: the same page with no swarm, and one with a swarm that never stops.
import { spawn } from "node:child_process";
import { mkdirSync, readFileSync } from "node:fs";
import { createServer } from "node:http";
import { chromium, rig, story } from "./_player.mjs";
const { FPS, IP, Origin, SCRATCH, clip, finish, framesOf, play, sleep } = rig;

mkdirSync(`${SCRATCH}/live`);
const packaging = `-v error -analyzeduration 200k -f mpegts -i - -c copy -f segment -segment_time 2 -segment_wrap 10
  -segment_list_size 4 -segment_list_flags live -segment_list ${SCRATCH}/live/index.m3u8 ${SCRATCH}/live/%d.ts`;
const frames = framesOf(clip());
const began = Date.now();
play(frames, { began, input: spawn("ffmpeg", packaging.split(/\s+/)).stdin });
createServer((request, response) => {
  response.setHeader("Access-Control-Allow-Origin", "*").setHeader("Cache-Control", "no-store");
  const bytes = readFileSync(SCRATCH + request.url);
  const [, first, last] = /(\d+)-(\d+)/.exec(request.headers.range) ?? [];
  response.writeHead(first ? 206 : 200).end(first ? bytes.subarray(+first, +last + 1) : bytes);
}).listen(9400);
const playlist = `http://${IP}:9400/live/index.m3u8`;
await sleep(9000);
const browser = await chromium();
const { link } = await Origin.start(["--input", playlist, "--public-input"]);

async function watch([name, hasSwarm, stops], nth) {
  await sleep(450 * nth);
  const page = await browser.show(`<!doctype html><video muted autoplay></video>
    <script src="/hls.min.js"></script><script src="/swarmcast-hls.js"></script>
    <script>window.hls = new Hls(); hls.attachMedia(document.querySelector("video")); hls.loadSource("${playlist}");
    if (${hasSwarm}) window.player = SwarmcastHls.attachSwarm(hls, { link: "${link}" });</script>`);
  await sleep(10_000);
  if (stops) await page.evaluate("hls.stopLoad()");
  await sleep(16_000);
  if (stops) await page.evaluate("hls.startLoad(-1)");
  const settled = Date.now() + 4000;
  await sleep(32_000);
  const shown = (await page.since(settled)).filter((it) => it.frame !== undefined);
  const ages = shown.map((it) => (it.at - began) / 1000 - it.frame / FPS);
  const back = shown.some((it, nth) => it.frame < shown[nth - 1]?.frame - FPS);
  console.log(`${name}: the oldest picture was ${Math.max(...ages).toFixed(1)} s old\n${story(shown)}`);
  return { back, moved: new Set(shown.map((it) => it.frame)).size > 100 };
}
// It takes a player that hears of a segment before the swarm has begun to bring it, so several try.
const trials = [["no swarm", false, true], ["never stopped", true, false], ...Array(4).fill(["stopped", true, true])];
const results = await Promise.all(trials.map(watch));
const [controls, trigger] = [results.slice(0, 2), { back: results.slice(2).some((it) => it.back) }];
const status = controls.some((it) => it.back || !it.moved) ? 2 : Number(trigger.back);
finish(status, `after the stop the picture ${trigger.back ? "went back" : "never went back"}`);
