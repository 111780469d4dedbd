// A page is opened before kick-off, and its line is cut, as by a laptop's lid, until the match has ended. After the end
// the same link plays the replay (P267), so the page must play or offer it. Control: a page that is opened afterwards.
import { chromium, line, rig, serve, story } from "./_player.mjs";
const { ELEMENT, FPS, clip, finish, framesOf, sleep } = rig;

const frames = framesOf(clip()).slice(0, 20 * FPS);
const [server, home] = [await serve(["--rewind", "1h"]), await line()];
const [match, browser] = [await server.stream("add", "final"), await chromium(home)];
const early = await browser.show(ELEMENT(match.link));
await early.need((it) => it.state === "not-started");
await sleep(8000);
home.cut(true);
const feed = server.feed(match, frames);
await sleep(21_000);
feed.input.end();
await sleep(3000);
await server.stream("end", "final");
await sleep(5000);
home.cut(false);
async function hasReplay(page) {
  const it = await page.when((it) => it.timeline?.isOver, 45);
  console.log(`${story(await page.since(0))}\n`);
  return Boolean(it);
}
const [control, tried] = await Promise.all([await browser.show(ELEMENT(match.link)), early].map(hasReplay));
finish(!control ? 2 : tried ? 0 : 1, `has a replay: ${tried}, and ${control} in the control`);
