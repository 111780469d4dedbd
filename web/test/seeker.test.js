// The player's seeks, on an element whose screen runs ahead of its `currentTime`, as a starved Firefox's does.

import assert from "node:assert/strict";
import { readFileSync, readdirSync } from "node:fs";
import { test } from "node:test";
import { jumpFor } from "../src/catch-up.js";
import { Holes } from "../src/holes.js";
import { Seeker } from "../src/seeker.js";
import { here } from "./rig/network.js";
import { pretendToBe } from "./rig/pretend.js";

const rangesOf = (list) => ({
  length: list.length,
  start: (nth) => list[nth][0],
  end: (nth) => list[nth][1],
});

/** It is at 10 s, and was looked at `agoMs` before. */
function playing(engine, { buffered, played = [[1, 10]], agoMs = 0 }) {
  pretendToBe(engine);
  const video = Object.assign(new EventTarget(), {
    ...{ currentTime: 10, playbackRate: 1, readyState: 2, HAVE_FUTURE_DATA: 3 },
    ...{ buffered: rangesOf(buffered), played: rangesOf(played) },
  });
  const seeker = new Seeker(video);
  performance.now = () => 0;
  seeker.look();
  performance.now = () => agoMs;
  return { video, seeker };
}

test("Firefox's shortest jump passes the ten frames that its compositor may have shown", () => {
  const { video, seeker } = playing("Firefox", { buffered: [[1, 10.5]] });
  seeker.seek(10 + jumpFor(7.2, 0.5));
  assert(video.currentTime > 10 + 10 / 24 && video.currentTime < 10.5);
});

test("a long jump passes all that can have been played while the page's thread was held up", () => {
  const { video, seeker } = playing("Firefox", { buffered: [[1, 14]], agoMs: 3000 });
  seeker.seek(10 + jumpFor(7.2, 4));
  assert(video.currentTime > 13.4 && video.currentTime < 14);
});

test("so does a seek across a hole, but not one to the first picture", () => {
  const buffered = [
    [1, 10.05],
    [10.1, 14],
  ];
  const crossed = (played) => {
    const { video, seeker } = playing("Firefox", { buffered, played });
    new Holes(video, seeker).cross();
    return video.currentTime;
  };
  assert(crossed([[1, 10]]) > 10 + 10 / 24);
  assert.equal(crossed([]), 10.1);
});

test("no seek leaves the buffer for that, and Chromium's go where they are told", () => {
  for (const [engine, expected] of Object.entries({ Firefox: 10.99, Chromium: 10.5 })) {
    const { video, seeker } = playing(engine, { buffered: [[1, 11]], agoMs: 3000 });
    seeker.seek(10.5);
    assert.equal(video.currentTime, expected);
  }
});

test("no other file of the live player seeks", () => {
  const files = readdirSync(here("../../src")).filter((it) => it.endsWith(".js"));
  const seeks = (name) => /currentTime \+?= /.test(readFileSync(here(`../../src/${name}`), "utf8"));
  assert.deepEqual(files.filter(seeks), ["seeker.js"]);
});
