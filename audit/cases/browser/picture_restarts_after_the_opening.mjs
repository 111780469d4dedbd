// The core fetched the next keyframe before it knew the time, and began there. So the last generations before
// that were skipped, and the video was emptied and began again, a moment after its first picture.
// Pages are opened at every point between two keyframes. Control: most of them start over HTTP.
import { LIBRARY, Origin, chromium, clip, finish, framesOf, site, sleep } from "./rig.mjs";

const VISITS = 30;
const origin = await Origin.start(["--cap", "200Mbit"], framesOf(clip()));
const [url, browser] = [site({ "/a.html": LIBRARY(origin.link) }), await chromium()];

let [overHttp, skipping] = [0, 0];
for (let nth = 0; nth < VISITS; nth += 1) {
  await sleep(Math.max(0, origin.began + 6000 + nth * (2400 + 400 / VISITS) - Date.now()));
  const page = await browser.open(`${url}/a.html`);
  await page.live();
  await sleep(1200);
  const { fetched, skipped } = await page.evaluate("player.stats");
  await page.close();
  console.log(`visit ${nth}: fetched ${fetched} bytes, and skipped ${skipped}`);
  overHttp += Number(fetched > 0);
  skipping += Number(skipped > 0);
}
if (overHttp < VISITS / 2) finish(2, `only ${overHttp} started over HTTP`);
finish(Number(skipping > 0), `${skipping} of ${VISITS} pages skipped just after their first picture`);
