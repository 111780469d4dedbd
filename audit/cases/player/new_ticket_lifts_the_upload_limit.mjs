// A site turns upload off by `element.player.maxUpload = 0`, as its viewer asked, and later renews the ticket. A browser's
// upload limit holds (P102). Control: the same pages before the renewal.
import { chromium, isLive, rig, ticketOf } from "./_player.mjs";
const { ELEMENT, Origin, clip, finish, framesOf, sleep } = rig;

const origin = await Origin.start(["--repackage", "--require-tickets", "--cap", "30Mbit"], framesOf(clip()));
const browser = await chromium();
const pages = await Promise.all([0, 1, 2, 3].map(() => browser.show(ELEMENT(origin.link, `ticket="${ticketOf(origin)}"`))));
const each = (code) => Promise.all(pages.map((it) => it.evaluate(code())));
async function uploaded() {
  await sleep(8000);
  await Promise.all(pages.map((it) => it.need(isLive)));
  const total = async () => (await each(() => "pl().stats.forwarded")).reduce((a, b) => a + b);
  const before = await total();
  await sleep(25_000);
  return (await total()) - before;
}
await each(() => "pl().maxUpload = 0");
const control = await uploaded();
await each(() => `el().setAttribute("ticket", "${ticketOf(origin)}")`);
const [renewed, limits] = [await uploaded(), await each(() => "String(pl().maxUpload)")];
finish(control > 0 ? 2 : renewed > 0 || limits.some((it) => it !== "0") ? 1 : 0, `${control} bytes forwarded in 25 s before, and ${renewed} after, with limits of [${limits}]`);
