// The element in other people's pages, and under other people's keyboards.

import assert from "node:assert/strict";
import { test } from "node:test";
import { keyOf } from "../src/keys.js";
import { PictureWatch } from "../src/picture.js";
import { describeSharing } from "../src/strings.js";
import { DIST } from "./rig/broadcast.js";
import { FRAMES_PER_S } from "./rig/clip.js";
import { playOn, timelineOf, visit } from "./rig/rewind.js";
import { Stage } from "./rig/stage.js";

test("a letter goes by what it types if that is Latin, and otherwise by its place", () => {
  const pressed = [
    ["M", "KeyM", "m"],
    ["ь", "KeyM", "m"],
    ["m", "Semicolon", "m"],
    [",", "KeyM", ","],
    ["Process", "KeyK", "k"],
    ["ArrowLeft", "ArrowLeft", "ArrowLeft"],
  ];
  for (const [key, code, meant] of pressed) assert.equal(keyOf({ key, code }), meant);
});

test("an upload of nothing is not called an upload", () => {
  const say = (uploadRate) => describeSharing({}, { parents: 1, children: 3, uploadRate });
  assert.equal(say(9000), "Ready to upload to 3 viewers");
  assert.equal(say(60_000), "Uploading 0.1 Mbit/s to 3 viewers");
});

test("a browser that withholds its count of frames is judged by its clock", () => {
  globalThis.document = { hidden: false };
  const seen = (totalVideoFrames) => {
    const getVideoPlaybackQuality = () => ({ totalVideoFrames, droppedVideoFrames: 0 });
    const video = { getVideoPlaybackQuality, videoWidth: 320, currentTime: 1 };
    const watch = new PictureWatch(video);
    watch.look();
    video.currentTime = 2;
    return watch.look();
  };
  assert.deepEqual([seen(0), seen(25)], ["moving", "still"]);
});

test("the timeline goes where its tip says, whatever styles the page hands down", async (t) => {
  const stage = new Stage(t);
  const origin = await stage.origin("--cap", "60Mbit", "--rewind", "1h", "--page", DIST);
  const viewport = { width: 1280, height: 800 };
  const page = await visit(stage, `http://${origin.host.ip}:7350/`, {}, { viewport });
  await playOn(page, "live", 12 * FRAMES_PER_S);
  const track = page.locator(".track input");
  const before = await track.boundingBox();
  await page.locator("main").evaluate((it) => {
    it.dir = "rtl";
    it.style.cssText = "letter-spacing: 1em; text-transform: uppercase; text-indent: 5em";
  });
  assert.deepEqual(await track.boundingBox(), before);
  await track.click({ position: { x: 0.1 * before.width, y: before.height / 2 } });
  await playOn(page, "behind", 1);
  const { start, end, position } = await timelineOf(page);
  assert(position < (start + end) / 2);
});
