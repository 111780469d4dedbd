// The player's pace, against a made-up supply and with no browser.

import assert from "node:assert/strict";
import { test } from "node:test";
import { steer } from "../src/catch-up.js";

const STEP_S = 0.1;

/** Plays for `seconds` from a supply that keeps up exactly. Returns how it stands, and its worst. */
function play({ delay, bufferLevel }, seconds) {
  let worst = 0;
  for (let step = 0; step < seconds / STEP_S; step++) {
    const { jump, rate } = steer(delay, bufferLevel, bufferLevel);
    const gained = STEP_S * (1 - rate) - jump;
    [delay, bufferLevel] = [delay + gained, bufferLevel + gained];
    worst = Math.max(worst, delay);
  }
  return { delay, bufferLevel, worst, rate: steer(delay, bufferLevel, bufferLevel).rate };
}

test("a start with nothing in hand gains over a second, and then plays at the true rate", () => {
  const { bufferLevel, rate } = play({ delay: 0.8, bufferLevel: 0.2 }, 20);
  assert(bufferLevel > 1 && rate === 1);
});

test("video in hand is never gained at the cost of a picture 8 s old", () => {
  assert(play({ delay: 6.9, bufferLevel: 0.2 }, 60).worst < 7.5);
  assert(play({ delay: 7.9, bufferLevel: 1.2 }, 60).worst < 7.5);
});

test("the backlog after a long stall is jumped over", () => {
  assert(play({ delay: 7.1, bufferLevel: 6.6 }, 1).delay < 3.5);
});

test("a backlog that is within the limit is all played, a little fast, until it has gone", () => {
  assert.deepEqual(steer(6.5, 6, 6), { jump: 0, rate: 1.05 });
  assert(play({ delay: 6.5, bufferLevel: 6 }, 75).delay < 3.5);
});
