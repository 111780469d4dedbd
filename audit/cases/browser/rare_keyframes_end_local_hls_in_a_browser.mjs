// Keyframes are 10 s apart, as x264 has them by default. A browser on the HLS of `watch` gets segments of 10 s, and so
// asks less often than the 8 s after which `watch` takes it to have gone. P41, P418.
// "break": the encoder is away for 25 s, and the player never shows the second half.
// "end": `watch` exits before the player has the last segment, which is never shown.
// The controls have keyframes 2 s apart.
import { PLAYERS, localHls } from "./hls_rig.mjs";
import { FPS, Origin, clip, finish, framesOf, sleep } from "./rig.mjs";

const PLANS = { break: { opens: 32, away: [45, 70], ends: 125, wanted: 75 }, end: { opens: 12, away: [], ends: 59, wanted: 57 } };
const clips = [2, 10].map((keyframeSeconds) => [keyframeSeconds, framesOf(clip({ seconds: 130, keyframeSeconds }))]);
let port = 7400;
async function trial([apart, frames], [kind, { opens, away, ends, wanted }]) {
  const origin = await Origin.start(["--repackage"], frames);
  origin.edit = (packets, nth) => (nth >= away[0] * FPS && nth < away[1] * FPS ? [] : packets);
  const at = (second) => sleep(origin.began + 1000 * second - Date.now());
  const urls = (process.env.PLAYERS ?? "hls.js").split(",").map((name) => [name, localHls(origin, ++port)]);
  await at(opens);
  const players = await Promise.all(urls.map(async ([name, url]) => [name, await PLAYERS[name](url)]));
  await at(ends);
  origin.input.end();
  await at(130);
  return players.map(([name, { sightings, said }]) => {
    if (!sightings.length) finish(2, `${name} never started`);
    const last = sightings.at(-1).frame / FPS;
    const words = last < wanted ? said.trim().split("\n").at(-1).slice(0, 80) : "";
    console.log(`${kind}, keyframes ${apart} s apart: ${name} ended on second ${last} of ${ends}. ${words}`);
    return { isControl: apart === 2, hasStopped: last < wanted };
  });
}
const trials = await Promise.all(clips.flatMap((it) => Object.entries(PLANS).map((plan) => trial(it, plan))));
const stopped = trials.flat().filter((it) => it.hasStopped);
if (stopped.some((it) => it.isControl)) finish(2, "a control stopped");
finish(Number(stopped.length > 0), `${stopped.length} players stopped early`);
