// A page plays an opening while its core loads. If the core comes after that has run out, video is skipped,
// and the picture begins again. Control: a core that comes 8 s after the first picture goes on from it.
import { LIBRARY, Origin, chromium, clip, finish, framesOf, probe, site, sleep, until } from "./rig.mjs";

const origin = await Origin.start(["--cap", "200Mbit"], framesOf(clip()));
const [url, browser] = [site({ "/a.html": LIBRARY(origin.link) }), await chromium()];
await sleep(6000);

async function skippedIfLateBy(seconds) {
  const page = await browser.newPage();
  let hold;
  const core = new Promise((resolve) => (hold = resolve));
  await page.route("**/swarmcast.wasm", hold);
  await page.addInitScript(probe);
  await page.goto(`${url}/a.html`);
  await until(() => page.evaluate("look().frame > 0"), 20);
  await sleep(1000 * seconds);
  await (await core).continue();
  await until(() => page.evaluate("player.stats.received > player.stats.fetched"), 30);
  await sleep(4000);
  const { skipped } = await page.evaluate("player.stats");
  await until(async () => origin.age(await page.evaluate("look().frame")) < 8, 5);
  await page.close();
  console.log(`with a core ${seconds} s late, it skipped ${skipped} generations`);
  return skipped;
}

if (await skippedIfLateBy(8)) finish(2, "the control skipped");
const skipped = await skippedIfLateBy(35);
finish(Number(skipped > 0), `a very late core skipped ${skipped} generations`);
