// A page's line is cut across the end of a broadcast. With --rewind the origin stays up, and its /status says "over".
// When the line is back, the page must say that it has ended, and offer the replay (P101, P267), whether it was live
// or had gone back 10 s. Control: a page that is not cut off.
import { canRewind, chromium, line, rig, story } from "./_player.mjs";
const { ELEMENT, IP, Origin, clip, finish, framesOf, sleep } = rig;

const origin = await Origin.start(["--repackage", "--cap", "100Mbit", "--rewind", "1h"], framesOf(clip()));
const home = await line();
const [near, far] = [await chromium(), await chromium(home)];
const pages = await Promise.all([near, far, far].map((it) => it.show(ELEMENT(origin.link))));
await Promise.all(pages.map((it) => it.need(canRewind)));
await sleep(12_000);
await pages[2].evaluate(`press(".back")`);
const { at } = await pages[2].need((it) => it.state === "behind");
home.cut(true);
await sleep(3000);
origin.input.end();
await sleep(40_000);
home.cut(false);
const [control, ...cut] = await Promise.all(pages.map(async (it) => Boolean(await it.when(({ state }) => state === "ended", 70))));
for (const page of pages) console.log(`${story(await page.since(at))}\n`);
const { state } = await (await fetch(`http://${IP}:${origin.port}/status`)).json();
finish(!control || state !== "over" ? 2 : cut.includes(false) ? 1 : 0, `told of the end: [${cut}] after the cut, and ${control} in the control`);
