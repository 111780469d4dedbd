// A paid stream is full, and the site renews a watching viewer's ticket in good time. Those who are watching must not
// suffer for the queue (P4), and "a new one keeps their place". Control: the same viewer for as long before the renewal.
import { chromium, isLive, rig, story, ticketOf } from "./_player.mjs";
const { ELEMENT, Origin, clip, finish, framesOf, sleep } = rig;

const origin = await Origin.start(["--repackage", "--require-tickets", "--cap", "4Mbit"], framesOf(clip()));
const browser = await chromium();
const open = () => browser.show(ELEMENT(origin.link, `peers="${process.env.PEERS ?? "none"}" ticket="${ticketOf(origin)}"`));
await sleep(6000);
const viewer = await open();
await viewer.need(isLive);
for (let [opened, queued] = [0, 0]; queued < 2; opened++) {
  if (opened === 9) finish(2, "the stream never filled");
  if (!(await (await open()).when(isLive, 6))) queued++;
}
async function shareLive(seconds) {
  const began = Date.now();
  await sleep(1000 * seconds);
  const seen = await viewer.since(began);
  console.log(story(seen));
  return Math.round((100 * seen.filter(isLive).length) / seen.length);
}
const before = await shareLive(40);
await viewer.evaluate(`el().setAttribute("ticket", "${ticketOf(origin)}")`);
const after = await shareLive(40);
finish(before < 90 ? 2 : after < 80 ? 1 : 0, `live for ${before}% of the 40 s before the renewal, and ${after}% of the 40 s after it`);
