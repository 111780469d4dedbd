// A shared screen: 3 s of motion, and then 5 s of one picture a second, over and over. If a slide is said to
// last longer than it does, Firefox shows it all through the motion, and a stream with no sound is outrun.
// Control: the same with only motion.
import { LIBRARY, Origin, REPORTING, SCRATCH, clip, finish, firefox, framesOf, play, sh, site, sleep, until } from "./rig.mjs";

const [pages, source] = [{}, clip({ seconds: 70 })];
const url = site(pages);
const isMotion = (frame) => frame % 200 < 75;

/** The share of the motion that Firefox showed. */
async function shareSeen(name, keeps, sound) {
  const path = `${SCRATCH}/${name}.ts`;
  sh(`ffmpeg -nostdin -v error -i ${source} -vf "select='${keeps}'" -fps_mode vfr -c:v libx264 -threads 2 -tune zerolatency \
    -force_key_frames 'expr:gte(t,n_forced*2)' -b:v 400k ${sound} -max_interleave_delta 0 ${path}`);
  const origin = await Origin.start([]);
  pages[`/${name}.html`] = LIBRARY(origin.link) + REPORTING;
  const viewer = firefox(`${url}/${name}.html`);
  await until(() => viewer.reports.length > 0, 60);
  // A frame that was left out is an empty turn.
  const frames = framesOf(path);
  const isKept = (frame) => name === "control" || isMotion(frame) || frame % 25 === 0;
  origin.began = Date.now();
  play(Array.from({ length: 1500 }, (_, frame) => (isKept(frame) ? frames.shift() : [])), origin);
  await sleep(38_000);
  process.kill(-viewer.child.pid);
  const seen = new Set(viewer.reports.map(({ frame }) => frame));
  // Of four passages, each fifth of a second counts if any of its frames was seen.
  const fifths = Array.from({ length: 160 }, (_, nth) => 200 + 5 * nth).filter(isMotion);
  return fifths.filter((first) => [0, 1, 2, 3, 4].some((it) => seen.has(first + it))).length / fifths.length;
}
const SLIDES = "lt(mod(n,200),75)+not(mod(n,25))";
const [control, ...shares] = await Promise.all([
  shareSeen("control", "1", "-c:a copy"),
  shareSeen("sound", SLIDES, "-c:a copy"),
  shareSeen("silent", SLIDES, "-an"),
]);
if (control < 0.8) finish(2, `only ${control} of the control was seen`);
const percents = shares.map((it) => Math.round(100 * it));
finish(shares.some((it) => it < 0.6) ? 1 : 0, `${percents[0]}% of the motion was seen with sound, and ${percents[1]}% without`);
