// Six stock players watch a paid broadcast behind our nginx. Its origin is killed, or paused for good, and none may
// lose a frame or stand still for over half a second (P281). The control is the 15 s before the fault.
// Pages are looked at five times a second, so for them only a jump of over half a second counts as a loss.

import { PLAYERS, broadcast } from "./hls_rig.mjs";
import { FPS, clip, finish, sleep } from "./rig.mjs";

const LONGEST_STILL_MS = 500;
const faults = [];
const failedControls = [];

/** The frames that were passed over or shown again, and the most that the picture fell behind the clock. */
function judge(sightings, isSampled) {
  let [lost, still, leastLag] = [0, 0, Infinity];
  for (const [nth, { at, frame }] of sightings.entries()) {
    const lag = at - (1000 * frame) / FPS;
    const step = nth ? frame - sightings[nth - 1].frame : 1;
    if (isSampled) lost += step < 0 || leastLag - lag > LONGEST_STILL_MS ? nth && Math.abs(step) : 0;
    else lost += Math.abs(step - 1);
    leastLag = Math.min(leastLag, lag);
    still = Math.max(still, lag - leastLag);
  }
  return { lost, still };
}

for (const signal of (process.env.SIGNALS ?? "SIGKILL,SIGSTOP").split(",")) {
  const { first, second, url } = await broadcast(clip(), "nginx");
  await sleep(10_000);
  const players = await Promise.all(Object.entries(PLAYERS).map(async ([name, start]) => [name, await start(url)]));
  await sleep(26_700);
  const struck = Date.now();
  first.process.kill(signal);
  await sleep(25_000);
  const ended = Date.now();
  for (const [name, { sightings, page, stop }] of players) {
    const between = (from, to) => sightings.filter((it) => it.at > from && it.at < to);
    const [before, after] = [between(struck - 15_000, struck), between(struck - 1000, ended)].map((it) => judge(it, page));
    // ffmpeg shows each segment as soon as it has it, and keeps no time.
    const isDisturbed = ({ lost, still }) => lost > 0 || (name !== "ffmpeg" && still > LONGEST_STILL_MS);
    console.log(`${signal}, ${name}: lost ${after.lost} frames, and fell ${after.still} ms behind; before, ${before.lost} and ${before.still}`);
    if (isDisturbed(before)) failedControls.push(name);
    else if (isDisturbed(after) || !between(ended - 3000, ended).length) faults.push(`${name} at ${signal}`);
    await stop();
  }
  for (const origin of [first, second]) origin.process.kill("SIGKILL");
}
if (failedControls.length) finish(2, `disturbed before the fault: ${failedControls}`);
finish(Number(faults.length > 0), faults.length ? `disturbed: ${faults}` : "no player saw the takeover");
