// A site renews a ticket in good time while its viewer watches the replay. "If it comes before the old one expires, there
// is no break" (docs/embedder/README.md). Control: the same renewal while the viewer is live.
import { canRewind, chromium, rig, story, ticketOf } from "./_player.mjs";
const { ELEMENT, Origin, clip, finish, framesOf, sleep } = rig;

const origin = await Origin.start(["--repackage", "--require-tickets", "--cap", "100Mbit", "--rewind", "1h"], framesOf(clip()));
const browser = await chromium();
await sleep(15_000);
const page = await browser.show(ELEMENT(origin.link, `ticket="${ticketOf(origin)}"`));
await page.need(canRewind);
async function secondsBlack() {
  const began = Date.now();
  await page.evaluate(`el().setAttribute("ticket", "${ticketOf(origin)}")`);
  await sleep(15_000);
  const seen = await page.since(began);
  console.log(story(seen));
  return ((seen.findLast((it) => it.frame === undefined)?.at ?? began) - began) / 1000;
}
const live = await secondsBlack();
origin.input.end();
await page.need((it) => it.state === "ended");
await page.evaluate("pl().seek(0)");
await page.need((it) => it.state === "replay");
const replay = await secondsBlack();
finish(live > 0 ? 2 : replay > 0.3 ? 1 : 0, `no picture for ${replay} s in the replay, and for ${live} s when live`);
