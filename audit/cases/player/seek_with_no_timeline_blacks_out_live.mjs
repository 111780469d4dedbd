// The origin is restarted without --rewind, and a site's own "from the start" button then calls `seek(0)`. With no
// timeline the live picture must go on (P101). Control: the same call on a page that was opened after the restart.
import { canRewind, chromium, isLive, rig, story } from "./_player.mjs";
const { LIBRARY, Origin, clip, finish, framesOf, sleep } = rig;

const flags = ["--repackage", "--cap", "100Mbit"];
const origin = await Origin.start([...flags, "--rewind", "1h"], framesOf(clip()));
const browser = await chromium();
const earlier = await browser.show(LIBRARY(origin.link));
await earlier.need(canRewind);
origin.process.kill();
await sleep(3000);
await Object.assign(origin, { flags }).resume();
async function playsOn(page) {
  const { at } = await page.need((it) => isLive(it) && !it.timeline);
  await page.evaluate("player.seek(0)");
  await sleep(15_000);
  const plays = Boolean(await page.when(isLive, 15));
  console.log(`${story(await page.since(at))}\n`);
  return plays;
}
const [control, tried] = await Promise.all([await browser.show(LIBRARY(origin.link)), earlier].map(playsOn));
finish(!control ? 2 : tried ? 0 : 1, `plays on: ${tried}, and ${control} in the control`);
