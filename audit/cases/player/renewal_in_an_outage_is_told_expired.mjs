// A site renews a ticket before the old one expires, while the viewer's line is down for a few seconds. The page must
// play again once the line is back, and must not say that its ticket has expired (P17, P66). Control: the same cut, over
// the same expiry, for a viewer whose ticket was renewed just before it.
import { chromium, isLive, line, rig, story, ticketOf } from "./_player.mjs";
const { ELEMENT, Origin, clip, finish, framesOf, sleep } = rig;

const origin = await Origin.start(["--repackage", "--require-tickets", "--cap", "100Mbit"], framesOf(clip()));
const home = await line();
const browser = await chromium(home);
await sleep(4000);
const began = Date.now();
const at = (second) => sleep(Math.max(0, began + 1000 * second - Date.now()));
const pages = await Promise.all([0, 1].map(() => browser.show(ELEMENT(origin.link, `ticket="${ticketOf(origin, "--valid", "40s")}"`))));
for (const page of pages) await page.need(isLive, 20);
const renew = (page) => page.evaluate(`el().setAttribute("ticket", "${ticketOf(origin)}")`);
await at(25).then(() => renew(pages[0]));
await at(31).then(() => home.cut(true));
await at(33).then(() => renew(pages[1]));
await at(43).then(() => home.cut(false));
await at(80);
for (const page of pages) console.log(`${story(await page.since(began + 20_000))}\n`);
const [control, trial] = await Promise.all(pages.map((it) => it.now()));
finish(!isLive(control) ? 2 : isLive(trial) ? 0 : 1, `37 s after the cut, a page with a good ticket is in ${trial.state}, and the control in ${control.state}`);
