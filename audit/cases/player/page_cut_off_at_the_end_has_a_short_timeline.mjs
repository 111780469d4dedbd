// A page watches a match for 15 s, and its line is then cut, as by a laptop's lid, until the match has ended at 45 s.
// Its timeline must have the whole match, and a seek must reach what it missed (P260, P267). Control: a page that is opened afterwards.
import { canRewind, chromium, line, rig, secondOf, story } from "./_player.mjs";
import { feed, pair } from "./_pair.mjs";
const { ELEMENT, FPS, clip, finish, framesOf, sleep } = rig;

const [[server], home] = [await pair("--rewind 1h --cap 100Mbit", { input: "rtmp", isAlone: true }), await line()];
const [match, browser] = [await server.stream("add", "final"), await chromium(home)];
const early = await browser.show(ELEMENT(match.link));
const fed = feed(match, framesOf(clip()).slice(0, 45 * FPS));
await early.need(canRewind);
await sleep(fed.began + 15_000 - Date.now());
home.cut(true);
await fed.done;
await server.stream("end", "final");
await sleep(3000);
home.cut(false);
async function reached(page) {
  await page.need((it) => it.timeline?.isOver);
  await sleep(10_000);
  const { clock } = await page.now();
  const sought = Date.now();
  await page.evaluate(`pl().seek(${fed.began / 1000 + 35})`);
  await sleep(3000);
  console.log(`The clock said "${clock}".\n${story(await page.since(sought))}`);
  return +secondOf(await page.now());
}
const [control, tried] = await Promise.all([await browser.show(ELEMENT(match.link)), early].map(reached));
finish(!(control > 33) ? 2 : tried > 33 ? 0 : 1, `3 s after a seek to second 35 it showed second ${tried}, and ${control} in the control`);
