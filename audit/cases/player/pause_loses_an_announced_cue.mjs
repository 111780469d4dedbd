// Each SCTE-35 cue is sent 5 s before its time, as encoders do, and keyframes are 2 s apart. With --rewind, a viewer
// pauses five times for 1.5 s. A pause loses nothing (P260), and `cue` fires when the picture reaches one (index.d.ts,
// P563). So none may be missing. Control: no pause.
import { canRewind, chromium, project, rig } from "./_player.mjs";
const { FPS, LIBRARY, Origin, finish, pidOf, sleep } = rig;
const { loadTimedClip } = await project("web/test/rig/timed.js");

const [CUE_PID, clip] = [0x1f4, loadTimedClip()];
const cueAt = (frame) => frame.length - (pidOf(frame.subarray(-188)) === CUE_PID ? 188 : 0);
// The clip has them 1 s ahead.
const frames = clip.slice(4 * FPS).map((later, nth) => [clip[nth].subarray(0, cueAt(clip[nth])), later.subarray(cueAt(later))]);
const origin = await Origin.start(["--repackage", "--cap", "100Mbit", "--rewind", "1h"], frames);
const browser = await chromium();
async function lost(pauses) {
  const page = await browser.show(LIBRARY(origin.link));
  await page.need(canRewind);
  await sleep(15_000);
  // A cue's event id is the number of its 2 s period.
  await page.evaluate(`window.cues = []; player.on("cue", ({ data }) => cues.push(new DataView(data.buffer, data.byteOffset).getUint32(14))), 0`);
  for (let nth = 0; nth < 5; nth++) {
    await sleep(3000);
    if (pauses) await page.evaluate(`player.media.pause(), cues.push("pause")`);
    await sleep(1500);
    await page.evaluate("void player.play()");
    await sleep(8000);
  }
  const told = await page.evaluate("cues");
  console.log(told.join(" "));
  const ids = told.filter(Number.isFinite);
  return ids.at(-1) - ids[0] + 1 - new Set(ids).size;
}
const [control, paused] = await Promise.all([lost(false), lost(true)]);
finish(control !== 0 ? 2 : paused === 0 ? 0 : 1, `${paused} cues were never told, and ${control} in the control`);
