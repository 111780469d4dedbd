// Slides come 0.6 to 3 s apart, from an encoder that uses B-frames. A picture is then sent up to two
// steps before its turn, is too old when that comes, and the player takes the picture down.
// Control: the same slides with no B-frames.
import { readFileSync } from "node:fs";
import { readTimestamps } from "../../../web/src/ts-packets.js";
import { FPS, LIBRARY, Origin, SCRATCH, chromium, clip, finish, sh, site, sleep } from "./rig.mjs";

const [STEPS, SECONDS] = [[0.6, 0.8, 3, 0.6, 2, 2], 50];
const frames = [0];
while (frames.at(-1) < FPS * SECONDS) frames.push(frames.at(-1) + FPS * STEPS[(frames.length - 1) % STEPS.length]);
const [pages, browser] = [{}, await chromium()];
const url = site(pages);

function encode(name, flags) {
  const select = frames.map((it) => `eq(n,${it})`).join("+");
  sh(`ffmpeg -nostdin -v error -i ${clip()} -t ${SECONDS} -vf "select='${select}'" -fps_mode vfr -c:v libx264 -preset veryfast ${flags} \
    -force_key_frames 'expr:gte(t,n_forced*2)' -b:v 300k -c:a copy -pes_payload_size 0 -max_interleave_delta 0 ${SCRATCH}/${name}.ts`);
  return [name, readFileSync(`${SCRATCH}/${name}.ts`)];
}

/** How often the element is emptied once the show is under way. Each packet is sent at its decoding time. */
async function timesEmptied([name, bytes]) {
  const origin = await Origin.start([]);
  pages[`/${name}.html`] = LIBRARY(origin.link);
  const page = await browser.open(`${url}/${name}.html`);
  const counting = sleep(12_000).then(() => page.evaluate(() => { window.emptied = 0; parts().video.onemptied = () => (emptied += 1); }));
  let [began, first, sent] = [Date.now(), undefined, 0];
  for (let at = 0; at < bytes.length; at += 188) {
    const { dts } = readTimestamps(bytes.subarray(at, at + 188)) ?? {};
    const wait = dts === undefined ? 0 : began + 1000 * (dts - (first ??= dts)) - Date.now();
    if (wait <= 0) continue;
    origin.input.write(bytes.subarray(sent, (sent = at)));
    await sleep(wait);
  }
  await counting;
  return page.evaluate(() => (emptied > 0 || look().frame > 0 ? emptied : undefined));
}

const streams = [encode("plain", "-tune zerolatency"), encode("reordered", "-bf 2 -x264-params b-adapt=0")];
const [control, emptied] = await Promise.all(streams.map(timesEmptied));
if (control !== 0 || emptied === undefined) finish(2, `emptied ${control} times with no B-frames, and ${emptied} with`);
finish(emptied > 0 ? 1 : 0, `with B-frames the picture was taken down ${emptied} times`);
