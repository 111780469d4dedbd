// The video is in picture-in-picture, and the site's own script holds the page's thread for 16 s.
// Only a script can close that window, and the element's opacity does not reach it. Needs Xvfb.
// Control: the same with no such window.
import { LIBRARY, Origin, clip, desktop, finish, framesOf, site, sleep } from "./rig.mjs";

const origin = await Origin.start([], framesOf(clip()));
const { browser, showsPicture } = await desktop();
const page = await browser.open(`${site({ "/a.html": LIBRARY(origin.link) })}/a.html`);

async function isPictureLeft(prepare) {
  await page.live();
  await sleep(3000);
  await page.evaluate(prepare);
  await sleep(2000);
  if (!showsPicture()) finish(2, "there was no picture to begin with");
  const held = page.evaluate(() => { for (const end = Date.now() + 16_000; Date.now() < end; ); });
  await sleep(12_000);
  const isLeft = showsPicture();
  await held;
  await sleep(3000);
  return isLeft;
}
if (await isPictureLeft(() => {})) finish(2, "the control kept its picture too");
const isLeft = await isPictureLeft(() => parts().video.requestPictureInPicture().then(() => {}));
finish(isLeft ? 1 : 0, `a picture over 8 s old was ${isLeft ? "" : "not "}in the small window`);
