// A site renews the element's `ticket` while the viewer has paused. The picture must stay there, and nothing may be
// left out or shown twice (P2, P418). Control: a page that pauses and keeps its ticket.
import { canRewind, chromium, rig, story, ticketOf } from "./_player.mjs";
const { ELEMENT, FPS, Origin, clip, finish, framesOf, sleep } = rig;

const origin = await Origin.start(["--repackage", "--require-tickets", "--cap", "100Mbit", "--rewind", "1h"], framesOf(clip()));
const browser = await chromium();
async function longestJump(renewsAfterMs, waitMs) {
  const page = await browser.show(ELEMENT(origin.link, `ticket="${ticketOf(origin)}"`));
  await page.need(canRewind);
  await sleep(waitMs);
  const { at } = await page.now();
  await page.evaluate("parts().video.pause()");
  await sleep(renewsAfterMs);
  if (renewsAfterMs) await page.evaluate(`el().setAttribute("ticket", "${ticketOf(origin)}")`);
  await sleep(6000);
  await page.evaluate("void parts().video.play()");
  await sleep(8000);
  const shown = (await page.since(at)).filter((it) => it.frame !== undefined);
  console.log(`${renewsAfterMs ? `renewed after ${renewsAfterMs} ms` : "control"}:\n${story(shown)}`);
  return Math.max(...shown.slice(1).map((it, nth) => Math.abs(shown[nth].frame - it.frame) / FPS));
}
const [control, ...renewed] = await Promise.all([longestJump(0, 15_000), longestJump(1000, 15_000), longestJump(1000, 15_700), longestJump(1000, 16_400), longestJump(8000, 15_000)]);
finish(control > 1 ? 2 : Math.max(...renewed) > 1 ? 1 : 0, `the picture jumped by [${renewed}] s, and by ${control} s in the control`);
