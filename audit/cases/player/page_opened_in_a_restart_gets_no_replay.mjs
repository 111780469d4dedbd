// A site's page is opened on an ended match while its server restarts, which takes 10 s. After the end the same link
// plays the replay (P267, P531), so the page must play or offer it. Control: a page that is opened after the restart.
import { once } from "node:events";
import { chromium, rig, serve, story } from "./_player.mjs";
const { ELEMENT, FPS, clip, finish, framesOf, sleep } = rig;

const server = await serve(["--rewind", "1h"]);
const [match, browser] = [await server.stream("add", "final"), await chromium()];
const feed = server.feed(match, framesOf(clip()).slice(0, 12 * FPS));
await sleep(13_000);
feed.input.end();
await sleep(1000);
await server.stream("end", "final");
await sleep(3000);
server.process.kill();
await once(server.process, "exit");
const pages = [await browser.show(ELEMENT(match.link)), await browser.show(ELEMENT(match.link, "replay"))];
await sleep(10_000);
await server.resume();
pages.unshift(await browser.show(ELEMENT(match.link)));
async function hasReplay(page) {
  const it = await page.when((it) => it.timeline?.isOver, 75);
  console.log(`${story(await page.since(0))}\n    heading: ${(await page.now()).heading}\n`);
  return Boolean(it);
}
const [control, ...tried] = await Promise.all(pages.map(hasReplay));
finish(!control ? 2 : tried.every(Boolean) ? 0 : 1, `has a replay: [${tried}], and ${control} in the control`);
