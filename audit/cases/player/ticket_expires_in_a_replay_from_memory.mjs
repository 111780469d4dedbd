// "One who is watching is cut off when the ticket expires" (P66, P532). After the end, a viewer plays the match again from
// memory, and the ticket expires meanwhile. Control: one who came after the end, and so plays it from the origin.
import { canRewind, chromium, rig, story, ticketOf } from "./_player.mjs";
const { ELEMENT, Origin, clip, finish, framesOf, sleep } = rig;

const origin = await Origin.start(["--repackage", "--require-tickets", "--cap", "100Mbit", "--rewind", "1h"], framesOf(clip()));
const browser = await chromium();
const began = Date.now();
const at = (second) => sleep(Math.max(0, began + 1000 * second - Date.now()));
const ticket = ticketOf(origin, "--valid", "85s");
const page = await browser.show(ELEMENT(origin.link, `ticket="${ticket}"`));
await page.need(canRewind);
await at(65).then(() => origin.input.end());
await page.need((it) => it.state === "ended");
await rig.until(() => origin.log.includes("plays the replay"), 30);
const control = await browser.show(ELEMENT(origin.link, `replay ticket="${ticket}"`));
await at(78).then(() => page.evaluate("pl().seek(0)"));
await at(80).then(() => page.evaluate("pl().seek(pl().timeline.start + 12)"));
await at(125);
for (const it of [page, control]) console.log(`${story(await it.since(began + 75_000))}\n`);
const overrun = async (it) => ((await it.since(began)).findLast((it) => it.state === "replay").at - began) / 1000 - 85;
const [late, usual] = await Promise.all([page, control].map(overrun));
finish(usual > 5 ? 2 : late > 10 ? 1 : 0, `it played for ${late.toFixed()} s after the expiry, and the control for ${usual.toFixed()} s`);
