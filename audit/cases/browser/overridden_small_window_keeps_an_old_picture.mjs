// A browser cannot black picture-in-picture out, and lets its user open that window though the page forbids it.
// Chromium stands in for one: it loses the twin's interface, and ignores the page's ban and its closing.
// The site's own script then holds the page's thread for 16 s. Needs Xvfb. Control: the same with no such window.
import { LIBRARY, Origin, clip, desktop, finish, framesOf, site, sleep } from "./rig.mjs";

const origin = await Origin.start([], framesOf(clip()));
const { browser, showsPicture } = await desktop();
const page = await browser.open(`${site({ "/a.html": LIBRARY(origin.link) })}/a.html`);

async function override() {
  const { video } = window.parts();
  delete window.MediaStreamTrackGenerator;
  video.hasAttribute = () => true;
  document.exitPictureInPicture = async () => {};
  await video.requestPictureInPicture();
}

const isLeft = [];
for (const prepare of [() => {}, override]) {
  await page.live();
  await sleep(3000);
  await page.evaluate(prepare);
  await sleep(2000);
  if (!showsPicture()) finish(2, "there was no picture to begin with");
  const held = page.evaluate(() => {
    for (const end = Date.now() + 16_000; Date.now() < end; );
  });
  await sleep(12_000);
  isLeft.push(showsPicture());
  await held;
  await sleep(3000);
}
if (isLeft[0]) finish(2, "the control kept its picture too");
finish(Number(isLeft[1]), `a picture over 8 s old was ${isLeft[1] ? "" : "not "}in the small window`);
