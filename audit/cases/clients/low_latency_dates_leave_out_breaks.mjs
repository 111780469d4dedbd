// The low-latency playlist dates a segment by adding up those before it, so after a break every date is too early by the break's length.
// A site that shows the delay, or times its scores by hls.js's `playingDate`, is then wrong by all of half-time.
// Controls: that playlist before the break, and master.m3u8 after it.
import { IP, Origin, clip, finish, framesOf, sleep } from "../browser/rig.mjs";

const MOST_AGE_S = 10;
const origin = await Origin.start(["--hls", "--cap", "200Mbit"], framesOf(clip()));
origin.edit = (packets, nth) => (nth >= 300 && nth < 1300 ? [] : packets);

/** How long ago the newest segment began, by its date. */
async function age(url) {
  const reply = await fetch(url);
  const text = await reply.text();
  const [variant] = /^[^#].*\.m3u8$/m.exec(text) ?? [];
  if (variant) return age(new URL(variant, reply.url));
  return (Date.now() - Date.parse([...text.matchAll(/DATE-TIME:(.*)/g)].at(-1)[1])) / 1000;
}
const ageOf = (name) => age(`http://${IP}:${origin.port}/hls/${name}.m3u8`);
await sleep(11_000);
const before = await ageOf("stream");
await sleep(51_000);
const [after, master] = [await ageOf("stream"), await ageOf("master")];
if (before > MOST_AGE_S || master > MOST_AGE_S) finish(2, `the controls' dates were ${before} and ${master} s old`);
finish(after > MOST_AGE_S ? 1 : 0, `the newest date was ${before} s old before a break of 40 s, and ${after} s old after it`);
