import assert from "node:assert/strict";
import { test } from "node:test";
import { watch } from "./rig/own-element.js";
import { expectMotion } from "./rig/stage.js";

/** Runs in the page. Holds its thread until picture-in-picture is black, and says whether it came to be in time. */
function holdUntilSmallWindowIsBlack(mostMs) {
  const context = new OffscreenCanvas(8, 8).getContext("2d", { willReadFrequently: true });
  for (const began = Date.now(); ;) {
    context.drawImage(document.pictureInPictureElement, 0, 0, 8, 8);
    const { data } = context.getImageData(0, 0, 8, 8);
    if (data.every((value, at) => at % 4 === 3 || value < 30)) return true;
    if (Date.now() - began >= mostMs) return false;
    for (const looked = Date.now(); Date.now() - looked < 100;);
  }
}

async function openSmallWindow(page) {
  await page.evaluate(() => video.requestPictureInPicture());
  await page.waitForFunction(() => {
    const shown = document.pictureInPictureElement;
    return shown && shown !== video && shown.getVideoPlaybackQuality().totalVideoFrames > 25;
  });
}

test("picture-in-picture loses its picture while the page's thread is held", async (t) => {
  const { page } = await watch(t);
  await openSmallWindow(page);
  assert(!(await page.evaluate(holdUntilSmallWindowIsBlack, 0)));
  assert(await page.evaluate(holdUntilSmallWindowIsBlack, 60_000));
  // It closes if the page's own frame is too old by then. Otherwise its picture comes back.
  await page.waitForFunction(
    `!document.pictureInPictureElement || !(${holdUntilSmallWindowIsBlack})(0)`,
  );
  await expectMotion(page);
});

test("a browser that cannot pass frames through a worker is refused the window until the player goes", async (t) => {
  const { page } = await watch(t);
  const ask = () =>
    video.requestPictureInPicture().then(
      () => "opened",
      ({ name }) => name,
    );
  await page.evaluate(() => delete window.MediaStreamTrackGenerator);
  await page.waitForFunction(() => video.disablePictureInPicture);
  assert.equal(await page.evaluate(ask), "InvalidStateError");
  // A site that lifts the ban has its window closed at once, since its script may then be busy.
  await page.evaluate(() => {
    window.hide = (event) => event.stopPropagation();
    addEventListener("timeupdate", window.hide, true);
    video.disablePictureInPicture = false;
  });
  assert.equal(await page.evaluate(ask), "opened");
  await page.waitForFunction(() => !document.pictureInPictureElement);
  await page.evaluate(() => removeEventListener("timeupdate", window.hide, true));
  await page.waitForFunction(() => video.disablePictureInPicture);
  await expectMotion(page);
  assert.equal(await page.evaluate(() => (player.destroy(), video.disablePictureInPicture)), false);
  const isForbiddenAtOnce = (link) => {
    const next = new Swarmcast();
    next.attachMedia(video);
    next.loadSource(link);
    addEventListener("timeupdate", window.hide, true);
    const hasPicture = new Promise((done) => video.addEventListener("loadedmetadata", done));
    return hasPicture.then(() => video.disablePictureInPicture);
  };
  const [link] = /swarmcast:[^"]+/.exec(await page.content());
  assert(await page.evaluate(isForbiddenAtOnce, link));
});

test("a site hears once of each opening and closing of picture-in-picture, and can toggle it", async (t) => {
  const { page } = await watch(t);
  const counts = () => [events.enterpictureinpicture, events.leavepictureinpicture];
  const closings = [
    () => document.exitPictureInPicture(),
    () => video.requestPictureInPicture(),
    () => player.destroy(),
  ];
  for (const [nth, close] of closings.entries()) {
    await openSmallWindow(page);
    assert.deepEqual(await page.evaluate(counts), [nth + 1, nth]);
    await page.evaluate(close);
    await page.waitForFunction((nth) => events.leavepictureinpicture > nth, nth);
    await page.waitForFunction(() => !document.pictureInPictureElement);
    assert.deepEqual(await page.evaluate(counts), [nth + 1, nth + 1]);
  }
  assert.equal(page.errors, undefined);
});

test("a frame that stands still is blacked out too when the site's element is out of sight", async (t) => {
  const { page } = await watch(t);
  await openSmallWindow(page);
  await page.evaluate(() => (video.style.marginTop = "200vh"));
  // What the page sees of a gap in the picture: the playhead goes on, and the frame does not.
  await page.evaluate(() => {
    const still = new VideoFrame(video);
    window.VideoFrame = function () {
      return still.clone();
    };
  });
  await page.waitForFunction(
    `!document.pictureInPictureElement || (${holdUntilSmallWindowIsBlack})(0)`,
  );
});

test("the window closes if the site forbids it, also for an element that is in no document", async (t) => {
  const { page } = await watch(t);
  await page.evaluate(async () => {
    const element = video;
    await new Promise((resolve) => ((element.onpause = resolve), element.remove()));
    element.onenterpictureinpicture = (event) => (window.opened = event.pictureInPictureWindow);
    element.onleavepictureinpicture = (event) => (window.leaving = event);
    await (window.video = element).play();
  });
  await openSmallWindow(page);
  await page.evaluate(() => (video.disablePictureInPicture = true));
  await page.waitForFunction(() => window.leaving && !document.pictureInPictureElement);
  assert(await page.evaluate(() => leaving.pictureInPictureWindow === opened));
});
