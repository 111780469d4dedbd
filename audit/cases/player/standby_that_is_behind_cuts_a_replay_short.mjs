// A standby was down during a match, and returns while a page plays the replay. While it is still copying, the first
// server is paused for 7 s. The page must see the whole match (P267, P413). Controls: no pause, and a standby that has it all.
import { chromium, rig, secondOf, story } from "./_player.mjs";
import { feed, pair } from "./_pair.mjs";
const { clip, finish, framesOf, sleep } = rig;

const [frames, browser] = [framesOf(clip({ seconds: 70, kbps: 2500 })), await chromium()];
async function reached(name, { isBehind, isPaused }) {
  const [first, standby] = await pair("--rewind 1h --cap 20Mbit");
  const match = await first.stream("add", "final");
  if (isBehind) await standby.kill();
  await feed(match, frames).done;
  await first.stream("end", "final");
  await sleep(3000);
  const page = await browser.visit(`${first.url}/final/`);
  await page.need((it) => it.state === "replay");
  await page.evaluate("pl().seek(pl().timeline.start + 30)");
  await sleep(4000);
  if (isBehind) await standby.start();
  await sleep(1000);
  if (isPaused) await first.pause(7000);
  await page.when((it) => it.state === "ended", 60);
  await sleep(name === "tried" ? 25_000 : 1000);
  const seen = await page.since(0);
  console.log(`${name}:\n${story(seen)}\n    heading: ${seen.at(-1).heading}`);
  return +secondOf(seen.findLast((it) => it.frame !== undefined));
}
const [tried, ...controls] = await Promise.all([reached("tried", { isBehind: true, isPaused: true }),
  reached("no pause", { isBehind: true }), reached("whole standby", { isPaused: true })]);
finish(controls.every((it) => it > 68) ? +!(tried > 68) : 2, `of 70 s, the replay reached second ${tried}, and [${controls}] in the controls`);
