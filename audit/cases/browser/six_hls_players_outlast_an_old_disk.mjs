// Six stock players watch by HLS with --rewind, and must go on, and never go back, when the only origin returns on
// a disk that is 30 s old. Its numbers then jump. A newcomer must still be able to go back to the start.

import { cpSync, renameSync, rmSync } from "node:fs";
import { PLAYERS, broadcast } from "./hls_rig.mjs";
import { FPS, clip, finish, sleep } from "./rig.mjs";

const faults = [];
const { first, second, url } = await broadcast(clip(), "nginx", ["--rewind", "1h"]);
second.process.kill("SIGKILL");
await sleep(10_000);
const players = await Promise.all(Object.entries(PLAYERS).map(async ([name, start]) => [name, await start(url)]));
await sleep(10_000);
cpSync(first.data, `${first.data}-old`, { recursive: true });
await sleep(30_000);
const killed = Date.now();
first.process.kill("SIGKILL");
await sleep(200);
rmSync(first.data, { recursive: true });
renameSync(`${first.data}-old`, first.data);
await first.resume();
await sleep(40_000);
for (const [name, { sightings, said, stop }] of players) {
  if (!(first.age(sightings.findLast((it) => it.at < killed)?.frame, killed) < 20)) finish(2, `${name} did not play: ${said}`);
  const steps = sightings.slice(1).map((it, nth) => [it.at - sightings[nth].at, it.frame - sightings[nth].frame]);
  const [freeze, skip] = [0, 1].map((nth) => Math.max(...steps.map((it) => it[nth])));
  const [after, least] = [first.age(sightings.at(-1).frame), Math.min(...steps.map((it) => it[1]))];
  console.log(`${name}: ${after.toFixed(1)} s behind; froze for ${freeze} ms, skipped ${skip / FPS} s, least step ${least}`);
  if (!(after < 25 && least > -FPS)) faults.push(`${name}: ${said.slice(-600)}`);
  await stop();
}
const newcomer = await PLAYERS["hls.js"](url);
await sleep(6000);
await newcomer.page.evaluate(() => (window.video.currentTime = 4));
await sleep(6000);
if (newcomer.sightings.filter((it) => it.frame < 15 * FPS).length < 10) faults.push(`a newcomer did not go back: ${newcomer.said}`);
finish(Number(faults.length > 0), faults.join("\n") || "every player went on, and a newcomer had the window");
