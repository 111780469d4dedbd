// A site sets a ticket that is damaged or too long while its viewer watches the replay. The page must say what is wrong
// with it, and not that there is no ticket. Control: a page that begins with that ticket.
import { chromium, rig, story, ticketOf } from "./_player.mjs";
const { ELEMENT, Origin, clip, finish, framesOf, sleep } = rig;

const origin = await Origin.start(["--repackage", "--require-tickets", "--cap", "100Mbit", "--rewind", "1h"], framesOf(clip()));
const browser = await chromium();
await sleep(55_000);
origin.input.end();
await rig.until(() => origin.log.includes("plays the replay"), 30);
const good = ticketOf(origin);
const show = (ticket) => browser.show(ELEMENT(origin.link, `replay ticket="${ticket}"`));
async function statesWith(bad) {
  const [control, page] = [await show(bad), await show(good)];
  const { at } = await page.need((it) => it.state === "replay");
  await page.evaluate(`el().setAttribute("ticket", "${bad}")`);
  await sleep(35_000);
  console.log(`${story(await page.since(at))}\n    "${(await page.now()).heading}"\n`);
  return [(await control.now()).state, (await page.now()).state];
}
const states = await Promise.all([good.slice(0, -10), good.replace(".", `.${"A".repeat(1024)}`)].map(statesWith));
const isSound = states.every(([control]) => /^(ticket-|bad-link)/.test(control));
finish(!isSound ? 2 : states.some(([a, b]) => a !== b) ? 1 : 0, `control and trial are in ${states.join(" and in ")}`);
