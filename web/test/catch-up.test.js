// When the player jumps, and what it tells the core of its buffer, with no browser.

import assert from "node:assert/strict";
import { test } from "node:test";
import { BufferGauge } from "../src/buffer-gauge.js";
import { jumpFor } from "../src/catch-up.js";

test("a picture that is nearly 8 s old jumps ahead, though it has little in hand", () => {
  assert(7.9 - jumpFor(7.9, 1.2) < 7.5);
});

test("the backlog after a long stall is jumped over", () => {
  assert(7.1 - jumpFor(7.1, 6.6) < 3.5);
});

test("a backlog that is within the limit is all played", () => {
  assert.equal(jumpFor(6.5, 6), 0);
});

test("a reading has the worst since the last one", () => {
  const gauge = new BufferGauge();
  [0.9, 0.4, 0.7].forEach((level) => gauge.onLevel(level));
  gauge.onStall(0.5);
  assert.deepEqual(gauge.read(), { level: 0.4, strain: 0.5 });
  gauge.onLevel(0.8);
  gauge.onTimer(0.01);
  assert.deepEqual(gauge.read(), { level: 0.8, strain: 0 });
  gauge.onTimer(0.3);
  assert(gauge.read().strain > 0.3);
});
