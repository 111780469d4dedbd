// Every browser has paused, on a stream that cannot be rewound, so nobody plays anything. The dashboard does not count
// "video that nobody played as offload", and "there is no figure while nothing is played" (P153); the bill is of "what
// viewers have played". Control: the same browsers while they play.
import { chromium, isLive, rig } from "./_player.mjs";
const { ELEMENT, Origin, SWARMCAST, clip, finish, framesOf, sh, sleep } = rig;

const origin = await Origin.start(["--repackage", "--cap", "6Mbit"], framesOf(clip()));
const [browser, pages] = [await chromium(), []];
while (pages.length < 5) {
  pages.push(await browser.show(ELEMENT(origin.link)));
  await pages.at(-1).need(isLive);
}
const report = () => JSON.parse(sh(`${SWARMCAST} report ${origin.data} --json`));
async function measure() {
  await sleep(20_000);
  const before = report();
  await sleep(20_000);
  const metrics = await (await fetch("http://127.0.0.1:7390/metrics")).text();
  const after = report();
  console.log((await Promise.all(pages.map((it) => it.now()))).map((it) => it.state).join(), JSON.stringify(after));
  return { megabytes: (after.played_bytes - before.played_bytes) / 1e6, offload: /^swarmcast_offload_ratio (.*)/m.exec(metrics)?.[1] };
}
const playing = await measure();
for (const page of pages) await page.evaluate("parts().video.pause()");
const paused = await measure();
finish(!(playing.megabytes > 4) ? 2 : paused.megabytes > playing.megabytes / 10 || paused.offload > 0 ? 1 : 0,
  `played in 20 s: ${JSON.stringify(playing)} while all play, and ${JSON.stringify(paused)} while all have paused`);
