// Two things that a site does to picture-in-picture, and that work only while its own element has the window:
// taking the element out of its document, and closing the window just as the player hands it to the twin.
// Control: the same with another video element of the page's, which has no twin.
import { LIBRARY, Origin, chromium, clip, finish, framesOf, site, sleep } from "./rig.mjs";

const origin = await Origin.start([], framesOf(clip()));
const [url, browser] = [site({ "/a.html": LIBRARY(origin.link) }), await chromium()];

/** Runs in the page. */
async function isPausedByRemoval() {
  const video = window.plain ?? parts().video;
  await video.requestPictureInPicture();
  await new Promise((resolve) => setTimeout(resolve, 2000));
  video.remove();
  await new Promise((resolve) => setTimeout(resolve, 1000));
  return video.paused;
}

/** Runs in the page. The site's call comes right after the twin's request, or with no twin after a second. */
async function isClosingLost() {
  const request = HTMLVideoElement.prototype.requestPictureInPicture;
  const { promise: isDue, resolve } = Promise.withResolvers();
  HTMLVideoElement.prototype.requestPictureInPicture = function () {
    resolve();
    return request.call(this);
  };
  await request.call(window.plain ?? parts().video);
  if (window.plain) setTimeout(resolve, 1000);
  await isDue;
  document.exitPictureInPicture();
  await new Promise((resolve) => setTimeout(resolve, 2000));
  return document.pictureInPictureElement !== null;
}

/** Runs in the page. */
async function addPlainVideo() {
  window.plain = Object.assign(document.createElement("video"), { muted: true, srcObject: parts().video.captureStream() });
  await document.body.appendChild(window.plain).play();
}

async function faults(hasTwin) {
  const found = [];
  for (const trial of [isPausedByRemoval, isClosingLost]) {
    const page = await browser.open(`${url}/a.html`);
    await page.live();
    if (!hasTwin) await page.evaluate(addPlainVideo);
    if (await page.evaluate(trial)) found.push(trial.name);
    await page.close();
    await sleep(500);
  }
  return found;
}

const control = await faults(false);
if (control.length > 0) finish(2, `with no twin: ${control}`);
const found = await faults(true);
finish(found.length > 0 ? 1 : 0, `with a twin: ${found.join(", ") || "neither"}`);
