// A site turns upload off by `element.player.maxUpload = 0`, and the viewer then picks a quality from the menu. A browser's
// upload limit holds (P102). Control: the same pages before that choice. For audit/cases/player.
import { chromium, isLive, richClip, rig } from "./_player.mjs";
const { ELEMENT, Origin, finish, framesOf, sleep } = rig;

const origin = await Origin.start(["--repackage", "--cap", "30Mbit", "--bitrate", "700kbit,300kbit"], framesOf(richClip()));
const browser = await chromium();
const pages = await Promise.all([0, 1, 2, 3].map(() => browser.show(ELEMENT(origin.link))));
const each = (code) => Promise.all(pages.map((it) => it.evaluate(code)));
async function uploaded() {
  await Promise.all(pages.map((it) => it.need(isLive)));
  const total = async () => (await each("pl().stats.forwarded")).reduce((a, b) => a + b);
  const before = await total();
  await sleep(25_000);
  return (await total()) - before;
}
await each("pl().maxUpload = 0");
const control = await uploaded();
for (const page of pages) await page.locator("select.quality, .quality select").selectOption({ index: 1 }, { force: true });
const [chosen, limits] = [await uploaded(), await each("String(pl().maxUpload)")];
finish(control > 0 ? 2 : chosen > 0 || limits.some((it) => it !== "0") ? 1 : 0, `${control} bytes forwarded in 25 s before, and ${chosen} after, with limits of [${limits}]`);
