// The feed was once lost for 4 s, from one keyframe to another, and the origin carries it as MP4, as it does by default for SRT and RTMP.
// A viewer in Firefox who rewinds to before that gap stops at it for good, in the state `seeking`. Firefox reports one unbroken range,
// so no hole is crossed. `Playback.#nudge` then seeks 1 s on, into the gap. That seek never ends, and no other is made while it lasts.
// Controls: Chromium at the same gap, and the same Firefox over a stretch that has none.
import { canRewind, chromium, firefox, rig } from "../player/_player.mjs";

const { ELEMENT, FPS, Origin, clip, finish, framesOf, sleep } = rig;
const [LOST_S, BACK_S] = [16, 20];
const origin = await Origin.start(["--rewind", "10min", "--repackage"], framesOf(clip()));
origin.edit = (packets, nth) => (nth >= LOST_S * FPS && nth < BACK_S * FPS ? [] : packets);
await sleep(1000 * (BACK_S + 8));
const pages = { Chromium: await (await chromium()).show(ELEMENT(origin.link)), Firefox: await firefox(ELEMENT(origin.link)) };

/** Whether a page that seeks to one second of the broadcast reaches another. */
async function reaches(name, from, to) {
  const page = pages[name];
  await page.need((it) => it.timeline, 60);
  await page.evaluate(`pl().seek(pl().timeline.start + ${from})`);
  await page.need((it) => Math.abs(it.frame / FPS - from) < 2 && it.state === "behind", 15);
  const reached = await page.when((it) => it.frame > to * FPS, 40);
  const { state, timeline } = await page.now();
  console.log(`${name}, from second ${from}: state ${state} at second ${(timeline.position - timeline.start).toFixed(1)}`);
  return Boolean(reached);
}
for (const page of Object.values(pages)) await page.need(canRewind, 60);
if (!(await reaches("Chromium", LOST_S - 4, BACK_S + 2)) || !(await reaches("Firefox", 2, 10))) finish(2, "a control stopped");
const passes = await reaches("Firefox", LOST_S - 4, BACK_S + 2);
finish(passes ? 0 : 1, `Firefox ${passes ? "played on past" : "stood for over 30 s at"} the gap`);
