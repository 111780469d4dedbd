// How long each way of rewinding takes, on a paid stream behind nginx. `make rewind-times` runs it.

import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { FRAMES_PER_S, ageOf, clipPath, splitFrames } from "./rig/clip.js";
import { CLIP_S, act, expectFrom, paidBroadcast, playOn, visit } from "./rig/rewind.js";
import { Stage } from "./rig/stage.js";

const ROUND_TRIP_MS = Number(process.env.ROUND_TRIP_MS ?? 40);
const ROUNDS = Number(process.env.ROUNDS ?? 9);
/** Two hours take 1.8 GB of the temporary folder. */
const PAST_S = Number(process.env.PAST_S ?? 7200);
const CLIP = clipPath(
  CLIP_S,
  Number(process.env.KEYFRAME_S ?? 2),
  Number(process.env.KBPS ?? 2000),
);

const stage = new Stage({ after: () => {} });
const link = { delay_ms: ROUND_TRIP_MS / 4 };
const times = {
  "30 s back": [],
  "the start": [],
  "elsewhere in the log": [],
  live: [],
  "after a pause": [],
};
try {
  const flags = process.env.CARRY_TS ? [] : ["--repackage"];
  const past = { pastS: PAST_S, pastClip: CLIP };
  const { origin, address } = await paidBroadcast(stage, {
    ...past,
    flags,
    link,
    frames: splitFrames(readFileSync(CLIP)),
  });
  const page = await visit(stage, address(), link);
  await playOn(page, "live", 32 * FRAMES_PER_S);
  const time = async (name, action, state, expected) => {
    const outcome = await act(page, action, state, 15);
    if (expected) expectFrom(outcome, expected(outcome.before));
    else if (ageOf(outcome.after[0], origin.began) > 8) throw new Error("that is not live");
    times[name].push(outcome.ms);
  };
  for (let round = 0; round < ROUNDS; round++) {
    await time(
      "30 s back",
      (it) => it.seek(it.timeline.position - 30),
      "behind",
      (before) => before - 30 * FRAMES_PER_S,
    );
    await time(
      "the start",
      (it) => it.seek(0),
      "behind",
      () => 0,
    );
    // No cache has these yet. The clip's sound outlasts its picture, so later laps are a little late.
    const offset = 11.3 + 10.7 * round;
    await time(
      "elsewhere in the log",
      `(it) => it.seek(it.timeline.start + ${CLIP_S + offset})`,
      "behind",
      () => offset * FRAMES_PER_S,
    );
    await time("live", (it) => it.goLive(), "live");
    await page.evaluate(() => document.querySelector("swarmcast-player").player.media.pause());
    await sleep(1500);
    await time(
      "after a pause",
      (it) => it.play(),
      "behind",
      (before) => before - 5,
    );
    await time("live", (it) => it.goLive(), "live");
  }
} finally {
  for (const [name, ms] of Object.entries(times)) {
    const sorted = [...ms].sort((a, b) => a - b);
    console.log(
      `${name}: median ${sorted[ms.length >> 1]} ms, first ${ms[0]}, worst ${sorted.at(-1)}, of ${ms.length}`,
    );
  }
  await stage.network.close();
}
process.exit();
