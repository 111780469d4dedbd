// The encoder is away for 90 s, as at half-time. `watch` holds each request for its playlist for 30 s, which is longer
// than players wait, so hls.js gives up and never shows the second half. Apps use the same server. P41, P108.
// Controls: hls.js on the origin's own HLS, and ffmpeg, which waits for ever, on that of `watch`.
import { spawn } from "node:child_process";
import { PLAYERS } from "./hls_rig.mjs";
import { FPS, IP, Origin, SWARMCAST, clip, finish, framesOf, sleep } from "./rig.mjs";

const LEAVES = 24;
const RETURNS = LEAVES + Number(process.env.BREAK_S ?? 90);
const origin = await Origin.start(["--repackage", "--hls"], framesOf(clip()));
origin.edit = (packets, nth) => (nth >= LEAVES * FPS && nth < RETURNS * FPS ? [] : packets);
const at = (second) => sleep(origin.began + 1000 * second - Date.now());
let port = 7400;
function watch() {
  const flags = ["--no-port-mapping", "--http", `${IP}:${++port}`, "--allow-origin", `http://${IP}`];
  spawn(SWARMCAST, ["watch", origin.link, ...flags], { stdio: "ignore" });
  return `http://${IP}:${port}/stream.m3u8`;
}
const direct = `http://${IP}:${origin.port}/hls/master.m3u8`;
const trials = [
  { name: "hls.js", url: watch() },
  { name: "hls.js", url: direct, isControl: true },
  { name: "ffmpeg", url: watch(), isControl: true },
];
await at(10);
for (const it of trials) it.player = await PLAYERS[it.name](it.url);
await at(RETURNS + 35);
for (const it of trials) {
  const { sightings, said } = it.player;
  if (!sightings.some(({ frame }) => frame < LEAVES * FPS)) finish(2, `${it.name} never started on ${it.url}`);
  it.wentOn = sightings.at(-1).frame > (RETURNS + 5) * FPS;
  const words = it.wentOn ? "" : said.trim().split("\n").at(-1);
  console.log(`${it.name} on ${it.url} ended on second ${sightings.at(-1).frame / FPS}. ${words}`);
}
const stopped = trials.filter((it) => !it.wentOn);
if (stopped.some((it) => it.isControl)) finish(2, "a control stopped");
finish(Number(stopped.length > 0), `${stopped.length} players never showed the second half`);
