// Chromium's own player is opened on the HLS of `watch` at several moments, with keyframes 2 s and 10 s apart.
// It failed where the playlist had few segments, or no new one at its second look. The control is hls.js.
import { PLAYERS, localHls } from "./hls_rig.mjs";
import { Origin, clip, finish, framesOf, sleep } from "./rig.mjs";

const OPENS = [6, 12, 17.3, 23.6, 28.9, 32.2, 35.5, 38.8];
const clips = [2, 10].map((keyframeSeconds) => [keyframeSeconds, framesOf(clip({ seconds: 130, keyframeSeconds }))]);
async function trial([apart, frames]) {
  const origin = await Origin.start(["--repackage"], frames);
  const url = localHls(origin, 7400 + apart);
  async function fails(name, opens) {
    await sleep(origin.began + 1000 * opens - Date.now());
    const player = await PLAYERS[name](url);
    while (player.sightings.length < 15 && Date.now() < origin.began + 80_000) await sleep(200);
    await player.stop();
    if (player.sightings.length >= 15) return false;
    console.log(`keyframes ${apart} s apart: ${name}, opened at ${opens} s, did not play. ${player.said.slice(0, 80)}`);
    return true;
  }
  const [control, ...rest] = await Promise.all([fails("hls.js", 45), ...OPENS.map((it) => fails("Chromium", it))]);
  if (control) finish(2, "hls.js did not play");
  return rest;
}
const failures = (await Promise.all(clips.map(trial))).flat().filter(Boolean).length;
finish(Number(failures > 0), `Chromium failed ${failures} of ${2 * OPENS.length} starts`);
