// A television keeps its speed at 1, and still has video in hand and stays near to live.

import assert from "node:assert/strict";
import { test } from "node:test";
import { isTelevision } from "../src/engine.js";
import { RESERVE, SteadyPace } from "../src/steady-pace.js";
import { open, until } from "./rig/browser.js";
import { Stage, expectMotion } from "./rig/stage.js";

const SAMSUNG =
  "Mozilla/5.0 (SMART-TV; LINUX; Tizen 6.5) AppleWebKit/537.36 (KHTML, like Gecko) 85.0.4183.93/6.5 TV Safari/537.36";

/** The jumps of a minute, with this much in hand at each second. */
function jumps(levelAt) {
  const pace = new SteadyPace();
  return Array.from({ length: 61 }, (_, now) => pace.jumpFor(now, levelAt(now))).filter(Boolean);
}

test("it jumps only over what was spare throughout a period", () => {
  assert.deepEqual(
    jumps(() => RESERVE + 0.9),
    [],
  );
  assert.deepEqual(
    jumps((now) => (now % 15 === 7 ? 0.5 : 5)),
    [],
  );
  assert.deepEqual(
    jumps((now) => (now <= 20 ? RESERVE + 2 : RESERVE)),
    [2],
  );
});

test("no wait takes the picture near the limit on delay", () => {
  assert.deepEqual(
    [1, 5, 7].map((delay) => new SteadyPace().waitFor(delay, 8)),
    [RESERVE, 1, 0],
  );
});

test("televisions are told from other browsers", () => {
  const isOne = (userAgent) => {
    Object.defineProperty(globalThis, "navigator", { value: { userAgent }, configurable: true });
    return isTelevision();
  };
  const others = ["(X11; Linux x86_64) Chrome/156.0", "(Linux; Android 10; K) Chrome/156.0 Mobile"];
  const sets = [
    SAMSUNG,
    "(Web0S; Linux/SmartTV) Chrome/87.0",
    "(Linux; Android 9; AFTKA) Chrome/108.0",
  ];
  assert.deepEqual([...others, ...sets].filter(isOne), sets);
});

test("a television gains video in hand after a stall, with no change of speed", async (t) => {
  const stage = new Stage(t);
  const origin = await stage.origin("--repackage");
  const profile = await stage.profile({}, { userAgent: SAMSUNG });
  const page = await open(profile, `${await stage.site()}/#${origin.link}`);
  await page.locator("video").evaluate((video) => {
    window.speeds = [];
    video.onratechange = () => window.speeds.push(video.playbackRate);
  });
  await expectMotion(page);
  // This leaves nothing in hand, and the supply does not get ahead by itself.
  await page.locator("video").evaluate((video) => {
    video.currentTime = video.buffered.end(video.buffered.length - 1) - 0.05;
    return new Promise((resolve) => (video.onseeked = () => resolve()));
  });
  await until(page, ({ buffered, state }) => buffered > 1 && state === "live");
  await expectMotion(page);
  assert.deepEqual(
    (await page.evaluate("speeds")).filter((it) => it !== 1),
    [],
  );
});
