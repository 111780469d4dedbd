// A viewer pauses, the first half's input ends, and the origin is started again for the second. 25 s later `goLive()`
// must go live, and the timeline must not say that the match is over (P101, P260). Journal 1943 mended this only for a
// viewer who is asking for leases. Control: a paused viewer whose origin was restarted with no end of input.
import { canRewind, chromium, isLive, rig, story } from "./_player.mjs";
const { ELEMENT, Origin, clip, finish, framesOf, sleep } = rig;

const [frames, browser] = [framesOf(clip()), await chromium()];
async function returns(inputEnds) {
  const origin = await Origin.start(["--repackage", "--cap", "100Mbit", "--rewind", "1h"], frames);
  const page = await browser.show(ELEMENT(origin.link));
  await page.need(canRewind);
  await page.evaluate(`press(".pause")`);
  const { at } = await page.need((it) => it.state === "paused");
  await sleep(5000);
  if (inputEnds) origin.input.end();
  await sleep(10_000);
  origin.process.kill();
  await sleep(4000);
  await origin.resume();
  await sleep(25_000);
  const { isOver } = (await page.now()).timeline;
  await page.evaluate("pl().goLive()");
  const isBack = Boolean(await page.when(isLive, 20));
  console.log(`${inputEnds ? "ended and resumed" : "control"}: isOver ${isOver}\n${story(await page.since(at))}`);
  return isBack;
}
const [control, resumed] = await Promise.all([returns(false), returns(true)]);
finish(!control ? 2 : resumed ? 0 : 1, `went live: ${resumed}, and ${control} in the control`);
