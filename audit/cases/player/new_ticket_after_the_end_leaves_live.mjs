// A live viewer sees the first half's input end. While the origin is down the site renews the ticket, and then the origin
// is started for the second half. Only a viewer's own pause or seek leaves live (P262), so after a cut of 15 s it must
// show nothing over 8 s old (P2, P100). Control: a viewer who keeps its ticket.
import { canRewind, chromium, line, rig, story, ticketOf } from "./_player.mjs";
const { ELEMENT, Origin, clip, finish, framesOf, sleep } = rig;

const origin = await Origin.start(["--repackage", "--require-tickets", "--cap", "100Mbit", "--rewind", "1h"], framesOf(clip()));
const home = await line();
const browser = await chromium(home);
const pages = await Promise.all([0, 1].map(() => browser.show(ELEMENT(origin.link, `ticket="${ticketOf(origin)}"`))));
const each = (test) => Promise.all(pages.map((it) => it.need(test)));
const plays = (it) => /live|behind/.test(it.state) && it.frame > 0;
await each(canRewind);
origin.input.end();
const [{ at }] = await each((it) => it.state === "ended");
origin.process.kill();
await sleep(4000);
await pages[1].evaluate(`el().setAttribute("ticket", "${ticketOf(origin)}")`);
await sleep(4000);
await origin.resume();
await each(plays);
home.cut(true);
await sleep(15_000);
home.cut(false);
await sleep(20_000);
const [control, renewed] = (await each(plays)).map((it) => ({ state: it.state, age: origin.age(it.frame, it.at) }));
for (const page of pages) console.log(`${story(await page.since(at))}\n`);
const isWrong = ({ state, age }) => state !== "live" || age > 8;
finish(isWrong(control) ? 2 : isWrong(renewed) ? 1 : 0, `renewed ${JSON.stringify(renewed)}, control ${JSON.stringify(control)}`);
