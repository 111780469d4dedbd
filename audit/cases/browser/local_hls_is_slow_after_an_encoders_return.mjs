// The encoder is away for 14 s. A player on the HLS of `watch` must show its new video within 3 s of its return (P41).
// The control is ffmpeg, which does.
import { PLAYERS, localHls } from "./hls_rig.mjs";
import { FPS, Origin, clip, finish, framesOf, sleep } from "./rig.mjs";

const [LEAVES, RETURNS] = [26, 40];
const clips = [2, 4].map((keyframeSeconds) => [keyframeSeconds, framesOf(clip({ seconds: 130, keyframeSeconds }))]);
let port = 7400;
async function trial([apart, frames]) {
  const origin = await Origin.start(["--repackage"], frames);
  origin.edit = (packets, nth) => (nth >= LEAVES * FPS && nth < RETURNS * FPS ? [] : packets);
  const at = (second) => sleep(origin.began + 1000 * second - Date.now());
  const urls = ["ffmpeg", "VLC", "hls.js"].map((name) => [name, localHls(origin, ++port)]);
  await at(12);
  const players = await Promise.all(urls.map(async ([name, url]) => [name, await PLAYERS[name](url)]));
  await at(RETURNS + 15);
  return players.map(([name, { sightings }]) => {
    const wait = (sightings.find((it) => it.frame >= RETURNS * FPS)?.at - origin.began) / 1000 - RETURNS;
    if (Number.isNaN(wait)) finish(2, `${name} showed no new video`);
    console.log(`keyframes ${apart} s apart: ${name} took ${wait.toFixed(1)} s`);
    return wait;
  });
}
const trials = await Promise.all(clips.map(trial));
const longest = Math.max(...trials.flat());
finish(trials.some(([control]) => control > 3) ? 2 : Number(longest > 3), `the longest wait was ${longest.toFixed(1)} s`);
