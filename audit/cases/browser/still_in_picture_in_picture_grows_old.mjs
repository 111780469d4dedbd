// The video is in picture-in-picture, its element is scrolled out of sight, and play is about 6 s behind.
// Then the stream has no picture for 3.4 s. The playhead goes on, but the frame in the window grows old.
// It is tried with the twin that Chromium has, and with none, when the player may close the window instead.
// Control: there was a picture before the gap.
import { FPS, LIBRARY, Origin, VIDEO_PID, chromium, clip, finish, framesOf, pidOf, site, sleep } from "./rig.mjs";

const [pages, browser] = [{}, await chromium()];
const url = site(pages);

async function oldestFrame(hasTwin) {
  const origin = await Origin.start([], framesOf(clip()));
  pages[`/${hasTwin}.html`] = LIBRARY(origin.link);
  const page = await browser.open(`${url}/${hasTwin}.html`);
  await page.live();
  await page.evaluate(async (hasTwin) => {
    if (!hasTwin) delete window.MediaStreamTrackGenerator;
    const { video, player } = parts();
    await video.requestPictureInPicture();
    video.style.marginTop = "200vh";
    video.pause();
    while (player.stats.delay < 6.2) await new Promise((resolve) => setTimeout(resolve, 50));
    await video.play();
  }, hasTwin);
  // The gap ends at a keyframe, so that no frame is damaged.
  const end = 2 * FPS * Math.ceil((Date.now() - origin.began) / 2000 + 2);
  origin.edit = (packets, nth) => packets.filter((it) => pidOf(it) !== VIDEO_PID || nth >= end || nth < end - 3.4 * FPS);
  const ages = [];
  for (; origin.age(end) < 8; await sleep(50)) {
    const [at, frame] = await page.evaluate(() => [Date.now(), document.pictureInPictureElement && numberOf(document.pictureInPictureElement)]);
    // Black reads as frame 0.
    if (frame > 0) ages.push(origin.age(frame, at));
  }
  const isClosed = await page.evaluate(() => document.pictureInPictureElement === null);
  await page.close();
  if (ages.length < 20 && (hasTwin || !isClosed)) finish(2, "the window had no picture before the gap");
  return Math.max(0, ...ages);
}

// A browser has only one such window.
const ages = [await oldestFrame(true), await oldestFrame(false)];
finish(Math.max(...ages) > 8 ? 1 : 0, `the oldest frame was ${ages[0].toFixed(1)} s old with a twin, and ${ages[1].toFixed(1)} s with none`);
