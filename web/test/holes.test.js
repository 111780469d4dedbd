import assert from "node:assert/strict";
import { test } from "node:test";
import { Holes } from "../src/holes.js";
import { Seeker } from "../src/seeker.js";
import { pretendToBe } from "./rig/pretend.js";

/** Where an element is made to seek, as it plays by itself across a hole from 5 to 5.1 s. */
function seeks(engine) {
  pretendToBe(engine);
  const buffered = { length: 2, start: (nth) => [1, 5.1][nth], end: (nth) => [5, 9][nth] };
  const video = Object.assign(new EventTarget(), { buffered, readyState: 4, HAVE_FUTURE_DATA: 3 });
  const [holes, sought] = [new Holes(video, new Seeker(video)), []];
  for (const time of [4.9, 5.05, 5.2, 5.4]) {
    const set = (to) => sought.push(to) && video.dispatchEvent(new Event("seeking"));
    Object.defineProperty(video, "currentTime", { get: () => time, set, configurable: true });
    holes.cross();
  }
  return sought;
}

test("Chromium seeks once beyond a hole, and Firefox, which finds its own way, does not", () => {
  assert.deepEqual(seeks("Chromium"), [5.2 + 0.1]);
  assert.deepEqual(seeks("Firefox"), []);
});
