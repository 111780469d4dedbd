// A browser cannot black picture-in-picture out, and lets its user open that window though the page forbids it.
// Chromium stands in for one: it loses the twin's interface, and ignores the page's ban and its closing.
// The site's own script then holds the page's thread for 16 s. The window may keep its picture meanwhile, as docs/limits.md says.
// But once the script runs again, the player must close it. Needs Xvfb. Control: with no such window, the picture goes during the hold.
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
  origin.edit = () => [];
  const held = page.evaluate(() => {
    delete document.exitPictureInPicture;
    for (const end = Date.now() + 16_000; Date.now() < end; );
  });
  await sleep(12_000);
  const during = showsPicture();
  await held;
  await sleep(1000);
  isLeft.push({ during, after: showsPicture() });
  origin.edit = undefined;
  await sleep(3000);
}
if (isLeft[0].during) finish(2, "the control kept its picture too");
finish(Number(isLeft[1].after), `an old picture was in the small window: ${JSON.stringify(isLeft[1])}`);
