// MPEG-TS with sound and one picture in 2 s. If a browser is given a picture only once the next two have come,
// it is too old before its turn is over, and the player empties the element again and again.
// Control: the same at five pictures a second.
import { spawn } from "node:child_process";
import { LIBRARY, Origin, SCRATCH, chromium, finish, sh, site, sleep } from "./rig.mjs";

const [browser, pages] = [await chromium(), {}];
const url = site(pages);

async function timesEmptied(rate) {
  const path = `${SCRATCH}/${rate}.ts`;
  sh(`ffmpeg -nostdin -v error -f lavfi -i testsrc2=size=320x180:rate=${rate} -f lavfi -i sine -t 90 -c:v libx264 \
    -tune zerolatency -pix_fmt yuv420p -g ${2 * rate} -b:v 200k -c:a aac ${path}`);
  const origin = await Origin.start([]);
  const args = `-nostdin -v error -re -i ${path} -c copy -flush_packets 1 -f mpegts -`.split(" ");
  spawn("ffmpeg", args, { stdio: ["ignore", "pipe", "ignore"] }).stdout.pipe(origin.input);
  pages[`/${rate}.html`] = LIBRARY(origin.link);
  const page = await browser.open(`${url}/${rate}.html`);
  await page.waitForFunction(() => player.state === "live");
  await page.evaluate(() => ((window.emptied = 0), parts().video.addEventListener("emptied", () => (emptied += 1))));
  await sleep(40_000);
  return page.evaluate(() => emptied);
}
const [control, slides] = await Promise.all([timesEmptied(5), timesEmptied(0.5)]);
if (control > 0) finish(2, "the control was emptied too");
finish(slides > 0 ? 1 : 0, `the slide show was emptied ${slides} times in 40 s`);
