// A match has two runs, since its server was restarted at half-time. The standby was down, and returns while a page plays
// the first half. It copies the newest run first, and the first server is then paused for 7 s. The page must see the whole
// match (P267, P413). Control: no pause.
import { chromium, rig, story } from "./_player.mjs";
import { feed, pair } from "./_pair.mjs";
const { FPS, clip, finish, framesOf, sleep } = rig;

const [frames, browser] = [framesOf(clip({ seconds: 70, kbps: 2500 })), await chromium()];
async function skipped(name, isPaused) {
  const [first, standby] = await pair("--rewind 1h --cap 20Mbit");
  const match = await first.stream("add", "final");
  await standby.kill();
  await feed(match, frames.slice(0, 50 * FPS)).done;
  await first.kill("SIGTERM"), await first.start(), await sleep(2000);
  await feed(match, frames.slice(50 * FPS)).done;
  await first.stream("end", "final");
  await sleep(3000);
  const page = await browser.visit(`${first.url}/final/`);
  await page.need((it) => it.state === "replay");
  await sleep(4000);
  await standby.start();
  await sleep(1000);
  if (isPaused) await first.pause(7000);
  await sleep(35_000);
  const seen = await page.since(0);
  console.log(`${name}:\n${story(seen)}`);
  const shown = seen.filter((it) => it.frame !== undefined).map((it) => it.frame / FPS);
  return Math.max(...shown.slice(1).map((it, nth) => it - shown[nth]));
}
const [tried, control] = await Promise.all([skipped("tried", true), skipped("no pause", false)]);
finish(control > 5 ? 2 : +(tried > 5), `the replay passed over ${tried.toFixed(1)} s, and ${control.toFixed(1)} s in the control`);
