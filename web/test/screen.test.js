// What is on the screen of a site's own video element, with no style or handler to help.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { isPadded, packetsOf, readTimestamps, unitStart } from "../src/ts-packets.js";
import { read, until } from "./rig/browser.js";
import { FRAMES_PER_S, VIDEO_PID, loadClip } from "./rig/clip.js";
import { knownIssue } from "./rig/known-issue.js";
import { watch } from "./rig/own-element.js";
import { expectMotion } from "./rig/stage.js";

const AUDIO_PID = VIDEO_PID + 1;
const KEYFRAME_MS = 2000;
const CONTAINERS = { "MPEG-TS": [], CMAF: ["--repackage"] };

const pidOf = (packet) => packet.readUInt16BE(1) & 0x1fff;
const ptsOf = (frame) =>
  [...packetsOf(frame)].map((it) => readTimestamps(it)).find((it) => it?.kind === "video").pts;

/** Waits until the element has been emptied once more after `act` has run in the page. */
async function expectEmptied(page, act) {
  await page.evaluate(`events.emptied = 0; (${act})()`);
  await page.waitForFunction(() => events.emptied > 0);
}

/** Runs in the page. Resolves, once the element has no picture, to the delay at which it was last seen to be shown. */
async function delayWhenLastShown() {
  const began = Date.now();
  for (let delay = 0; ; await new Promise((resolve) => setTimeout(resolve, 20))) {
    if (Date.now() - began > 60_000) throw new Error("it was never emptied");
    // Read first, and the style a paint later, since an animation moves only at a paint.
    const before = player.stats.delay;
    await new Promise(requestAnimationFrame).then(() => new Promise(requestAnimationFrame));
    if (video.videoWidth === 0) return delay;
    if (getComputedStyle(video).opacity !== "0") delay = Math.min(before, player.stats.delay);
  }
}

/** Runs in the page. */
const isSoundAlone = () =>
  video.videoWidth === 0 && video.played.length && video.currentTime > video.played.start(0) + 2;

for (const [container, flags] of Object.entries(CONTAINERS)) {
  describe(container, () => {
    test("the picture goes on after a frame that cannot be decoded", async (t) => {
      const { page, feed } = await watch(t, flags);
      feed.keeps = (packet, nth) => pidOf(packet) !== VIDEO_PID || nth < 3 || nth > 9;
      await page.waitForFunction(() => events.error > 0);
      feed.keeps = undefined;
      const [{ played }, whole] = [await read(page), Date.now() + KEYFRAME_MS];
      await until(page, (it) => it.played > played + 30 && it.state === "live");
      // A damaged frame's number may be misread, up to the next keyframe.
      await until(page, ({ delay }) => Date.now() - 1000 * delay > whole + 1000 && delay < 7);
      await page.evaluate(() => (sightings.length = 0));
      await expectMotion(page);
    });

    test("the picture goes on while the sound is away, and the sound comes back", async (t) => {
      const { page, feed } = await watch(t, flags);
      feed.keeps = (packet) => pidOf(packet) !== AUDIO_PID;
      await page.waitForFunction(() => video.readyState > 2 && !video.webkitAudioDecodedByteCount);
      await expectMotion(page);
      feed.keeps = undefined;
      await page.waitForFunction(() => video.webkitAudioDecodedByteCount > 0);
      await expectMotion(page);
    });

    test("a hidden tab that the browser pauses for lack of sound plays when the sound is back", async (t) => {
      const { page, feed } = await watch(t, flags);
      feed.keeps = (packet) => pidOf(packet) !== AUDIO_PID;
      await page.waitForFunction(() => video.readyState > 2 && !video.webkitAudioDecodedByteCount);
      // What the page sees of that. A tab with no window is never hidden.
      await page.evaluate(() => {
        Object.defineProperty(document, "hidden", { value: true });
        video.pause();
      });
      await until(page, ({ state }) => state === "paused");
      feed.keeps = undefined;
      await page.waitForFunction(() => !video.paused && video.webkitAudioDecodedByteCount > 0);

      // A pause with sound is the viewer's, by a key on the keyboard, and outlasts a change of tracks.
      await page.evaluate(() => video.pause());
      feed.keeps = (packet) => pidOf(packet) !== AUDIO_PID;
      const { played } = await read(page);
      assert.equal((await until(page, (it) => it.played > played + 60)).state, "paused");
    });

    test("a picture that has stopped is removed, and the sound goes on alone", async (t) => {
      const { page, feed } = await watch(t, flags);
      await page.evaluate(() => video.requestPictureInPicture());
      feed.keeps = (packet) => pidOf(packet) !== VIDEO_PID;
      assert((await page.evaluate(delayWhenLastShown)) < 8);
      await page.waitForFunction(() => !document.pictureInPictureElement);
      await until(page, ({ state, delay }) => state === "waiting" && delay > 8);
      await page.waitForFunction(isSoundAlone);
      feed.keeps = undefined;
      await expectMotion(page);
    });
  });
}

/** Adds to the times of the frame that begins in `packet`. */
function postpone(packet, seconds) {
  const pes = unitStart(packet);
  for (const at of pes[7] & 0x40 ? [9, 14] : [9]) {
    const ticks = (pes.readUInt16BE(at + 1) >> 1) * 2 ** 15 + (pes.readUInt16BE(at + 3) >> 1);
    const later = ticks + Math.round(seconds * 90_000);
    pes.writeUInt16BE(((later >> 15) << 1) | 1, at + 1);
    pes.writeUInt16BE(((later & 0x7fff) << 1) | 1, at + 3);
  }
}

test("the picture goes on after a splice that leaves a hole in it, and none in the sound", async (t) => {
  const { page, feed } = await watch(t, CONTAINERS.CMAF);
  // As after a skip, both tracks jump at a keyframe, and not quite alike. That keyframe's chunk must
  // have sound, which is so if some comes just before the second picture after it.
  const [frames, perKeyframe] = [loadClip(120), (FRAMES_PER_S * KEYFRAME_MS) / 1000];
  const hasSound = (frame) => [...packetsOf(frame)].some((it) => pidOf(it) === AUDIO_PID);
  const suits = (_, nth) => nth % perKeyframe === 0 && hasSound(frames[nth + 2]);
  const places = frames.filter(suits).map(ptsOf);
  let hasJumped = false;
  feed.keeps = (packet) => {
    const { kind, pts } = readTimestamps(packet) ?? {};
    hasJumped ||= kind === "video" && places.includes(pts);
    if (hasJumped && kind) postpone(packet, kind === "video" ? 20.4 : 20);
    return true;
  };
  await page.evaluate(() => (events.emptied = 0));
  await page.waitForFunction(() => video.buffered.length > 1);
  const beyond = await page.evaluate(() => video.buffered.start(1));
  await page.evaluate(
    (beyond) =>
      new Promise(function look(resolve) {
        video.requestVideoFrameCallback((_, { mediaTime }) =>
          mediaTime > beyond + 1 || events.emptied ? resolve() : look(resolve),
        );
      }),
    beyond,
  );
  assert.equal(await page.evaluate(() => events.emptied), 0, "it stood still, and began afresh");
});

test("a slide is shown though the next has not come", async (t) => {
  const { page, feed } = await watch(t);
  const start = ptsOf(loadClip(120)[0]);
  // Only keyframes are kept. After the third that ends in padding there is a second of sound, and then nothing.
  let [frame, slides, last] = [undefined, 0, Infinity];
  feed.keeps = (packet) => {
    const { kind, pts } = readTimestamps(packet) ?? {};
    if (kind === "video") frame = Math.round((pts - start) * FRAMES_PER_S);
    if (pidOf(packet) !== VIDEO_PID) return !(frame > last + FRAMES_PER_S);
    if (frame % ((FRAMES_PER_S * KEYFRAME_MS) / 1000) > 0 || frame > last) return false;
    if (frame > 0 && isPadded(packet) && (slides += 1) === 3) last = frame;
    return true;
  };
  await until(page, ({ sightings }) => sightings.at(-1).frame === last);
});

test("someone who joins while the picture is missing hears the sound", async (t) => {
  const { page, feed } = await watch(t);
  feed.keeps = (packet) => pidOf(packet) !== VIDEO_PID;
  await until(page, ({ delay }) => delay > 10);
  await page.reload();
  await sleep(6000);
  const hasPlayed = await page.evaluate(() => video.played.length > 0);
  knownIssue(() => assert(hasPlayed));
});

test("what is in hand is dropped after a sleep, and when the frames lag their clock", async (t) => {
  const { page } = await watch(t);
  // What the page sees of a sleep: the wall clock jumps, and its own does not.
  await expectEmptied(page, () => {
    const wall = Date.now;
    Date.now = () => wall() + 30_000;
    window.delayOnWaking = player.stats.delay;
  });
  assert((await page.evaluate(() => delayOnWaking)) > 30);
  await expectMotion(page);

  // What it sees of a decoder that has fallen behind: the clock runs, and no frame is painted.
  await expectEmptied(page, () => (video.requestVideoFrameCallback = () => {}));
});

test("the origin's own limit holds, with no script having to run then", async (t) => {
  const { page, feed } = await watch(t, ["--max-delay", "6"]);
  const isHiddenLater = () => {
    const [expiry] = video.getAnimations();
    if (expiry) expiry.currentTime = 6000;
    const { opacity } = getComputedStyle(video);
    expiry?.cancel();
    return opacity === "0";
  };
  await page.waitForFunction(isHiddenLater);
  await expectMotion(page);
  await page.evaluate(() => video.requestPictureInPicture());
  feed.keeps = () => false;
  assert((await page.evaluate(delayWhenLastShown)) < 6);
  await page.waitForFunction(() => video.readyState === 0 && !document.pictureInPictureElement);
});

test("the screen itself loses its picture while the page's thread is held", async (t) => {
  const { page } = await watch(t);
  // A screenshot would wait for the thread, but these frames come from the compositor.
  const screen = await page.context().newCDPSession(page);
  let latest;
  screen.on("Page.screencastFrame", ({ data, sessionId }) => {
    screen.send("Page.screencastFrameAck", { sessionId }).catch(() => {});
    latest = Buffer.from(data, "base64");
  });
  const showsPicture = async () => {
    // Frames are dropped while earlier ones await their acknowledgement, and the last may be the one that matters.
    screen.send("Page.stopScreencast").catch(() => {});
    screen.send("Page.startScreencast").catch(() => {});
    await sleep(300);
    if (!latest) return false;
    const args = "-v error -i - -s 40x30 -pix_fmt rgb24 -f rawvideo -".split(" ");
    const pixels = execFileSync("ffmpeg", args, { input: latest });
    return pixels.some((red, at) => at % 3 === 0 && red - pixels[at + 1] > 150);
  };
  const comesToShow = async (wanted) => {
    for (const began = Date.now(); Date.now() - began < 60_000;) {
      if ((await showsPicture()) === wanted) return true;
    }
  };
  assert(await comesToShow(true));
  // A request that waits holds the thread for just as long as it takes.
  const request = new Promise((resolve) => page.route("**/hold", resolve));
  const held = page.evaluate(() => {
    const xhr = new XMLHttpRequest();
    xhr.open("GET", "hold", false);
    xhr.send();
  });
  const route = await request;
  const isLeft = !(await comesToShow(false));
  await route.fulfill({ body: "" });
  await held;
  assert(!isLeft, "the picture stayed");
  assert(await comesToShow(true));
});

test("an old picture is shrunk to nothing where a site's style forces its opacity", async (t) => {
  const { page } = await watch(t);
  await page.addStyleTag({ content: "video { opacity: 1 !important }" });
  // The style counts from the next animation on.
  await page.evaluate(() => (window.earlier = video.getAnimations()));
  const widthAtItsEnd = await page.waitForFunction(() => {
    const next = video.getAnimations().find((it) => !earlier.includes(it));
    next?.finish();
    return next && [video.getBoundingClientRect().width];
  });
  assert.deepEqual(await widthAtItsEnd.jsonValue(), [0]);
});

test("a seek back is undone, and a source that never opens is not fed for ever", async (t) => {
  const { page } = await watch(t);
  const seekBack = () => {
    const from = video.currentTime;
    video.currentTime -= 3;
    return new Promise((resolve) => (video.onseeked = () => resolve([from, video.currentTime])));
  };
  await page.waitForFunction(
    () => video.played.length && video.currentTime > video.played.start(0) + 4,
  );
  const [from, to] = await page.evaluate(seekBack);
  assert(to > from - 0.1, `it went from ${from} to ${to}`);
  await expectMotion(page);

  // Chromium opens no source in a tab that has never been seen.
  await page.evaluate(() => {
    Object.defineProperty(video, "src", { set() {} });
    window.sources = 0;
    player.on("reset", () => (sources += 1));
    player.attachMedia(video);
  });
  await page.waitForFunction(() => sources > 1);
});
