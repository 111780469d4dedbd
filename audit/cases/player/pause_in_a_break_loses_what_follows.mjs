// With --rewind, a viewer pauses a site's <video controls> at half-time, and presses play 20 s into the second half.
// A pause loses nothing (P260), so the second half must begin at its start. Control: a pause just before the break.
import { canRewind, chromium, firefox, rig, secondOf, story } from "./_player.mjs";
const { FPS, LIBRARY, Origin, clip, finish, framesOf, sleep } = rig;

const [BREAK, RESTART, BACK] = [36, 56, 76];
const origin = await Origin.start(["--repackage", "--cap", "100Mbit", "--rewind", "1h"], framesOf(clip()));
origin.edit = (packets, nth) => (nth >= BREAK * FPS && nth < RESTART * FPS ? [] : packets);
const at = (second) => sleep(Math.max(0, origin.began + 1000 * second - Date.now()));
const browser = await chromium();
async function lost(name, show, pausesAt) {
  const page = await show(LIBRARY(origin.link));
  await page.need(canRewind);
  await at(pausesAt);
  const began = Date.now();
  await page.evaluate("player.media.pause()");
  await at(BACK);
  const played = Date.now();
  await page.evaluate("void player.media.play()");
  await sleep(15_000);
  console.log(`${name}:\n${story(await page.since(began))}`);
  const seen = new Set((await page.since(played)).map((it) => Math.floor(secondOf(it))));
  const last = Math.max(...[...seen].filter(Number.isFinite));
  if (last < RESTART + 3) finish(2, `${name} never reached the second half`);
  return Array.from({ length: last - RESTART - 1 }, (_, nth) => RESTART + 1 + nth).filter((it) => !seen.has(it)).length;
}
const [control, ...paused] = await Promise.all([
  lost("control", browser.show, BREAK - 1), lost("Chromium", browser.show, BREAK + 14), lost("Firefox", firefox, BREAK + 14)]);
finish(control > 1 ? 2 : Math.max(...paused) > 2 ? 1 : 0, `seconds of the second half never shown: [${paused}], and ${control} in the control`);
