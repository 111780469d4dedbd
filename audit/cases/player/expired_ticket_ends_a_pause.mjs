// A viewer has paused, the ticket expires, and the site sets a new one when told. The picture must stay where it was
// (P260), and not play on to an empty room. Control: the ticket is renewed before it expires.
import { canRewind, chromium, rig, story, ticketOf } from "./_player.mjs";
const { ELEMENT, FPS, Origin, clip, finish, framesOf, sleep } = rig;

const origin = await Origin.start(["--repackage", "--require-tickets", "--cap", "100Mbit", "--rewind", "1h"], framesOf(clip()));
const browser = await chromium();
async function movedBy(waitsForExpiry) {
  const page = await browser.show(ELEMENT(origin.link, `ticket="${ticketOf(origin, "--valid", "30s")}"`));
  await page.need(canRewind);
  await page.evaluate(`press(".pause")`);
  const paused = await page.need((it) => it.state === "paused");
  await (waitsForExpiry ? page.need((it) => it.state === "ticket-expired") : sleep(5000));
  await page.evaluate(`el().setAttribute("ticket", "${ticketOf(origin)}")`);
  await sleep(12_000);
  console.log(`${waitsForExpiry ? "renewed on expiry" : "control"}:\n${story(await page.since(paused.at))}`);
  return ((await page.now()).frame - paused.frame) / FPS;
}
const [control, expired] = await Promise.all([movedBy(false), movedBy(true)]);
finish(!(Math.abs(control) < 1) ? 2 : Math.abs(expired) < 1 ? 0 : 1, `the paused picture moved by ${expired} s, and by ${control} s in the control`);
