// Two matches on one host show the same slate before kickoff. hls.js plays match B, and is given match A's link.
// A segment of the slate agrees with the CDN's, so the loader compares no more, and then plays match A (P107).
// Controls: B's link, and A's link on a page that opens after the slate.
import { execFileSync } from "node:child_process";
import { mkdirSync, renameSync, writeFileSync } from "node:fs";
import { SITE, chromium, rig } from "./_player.mjs";
const { Origin, SCRATCH, clip, finish, sleep } = rig;

const [B_BASE, SLATE_BASE, KICKOFF] = [32768, 49152, 16];
const clips = { a: clip(), b: clip({ base: B_BASE }), slate: clip({ base: SLATE_BASE, seconds: 40 }) };
for (const [name, path] of Object.entries(clips)) {
  mkdirSync(`${SCRATCH}/${name}`);
  execFileSync("ffmpeg", `-v error -i ${path} -c copy -f segment -segment_time 2 ${SCRATCH}/${name}/%d.ts`.split(" "));
}
const began = Date.now();
const at = (second) => sleep(began + 1000 * second - Date.now());
const entry = (nth) =>
  `${nth === KICKOFF ? "#EXT-X-DISCONTINUITY\n" : ""}#EXTINF:2,\n${nth < KICKOFF ? `/slate/${nth}` : nth - KICKOFF}.ts\n`;
(async () => {
  for (let first = 0; ; await at(2 * ++first)) {
    const head = `#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:${first}\n`;
    const text = `${head}#EXT-X-DISCONTINUITY-SEQUENCE:${+(first > KICKOFF)}\n${[0, 1, 2, 3, 4].map((it) => entry(first + it)).join("")}`;
    for (const name of "ab") (writeFileSync(`${SCRATCH}/next`, text), renameSync(`${SCRATCH}/next`, `${SCRATCH}/${name}/index.m3u8`));
  }
})();
const browser = await chromium();
const follow = (name) => Origin.start(["--input", `${SITE}/${name}/index.m3u8`, "--public-input"]);
const [a, b] = [await follow("a"), await follow("b")];
async function watch([{ link }, opens]) {
  await at(opens);
  const page = await browser.show(`<!doctype html><video muted autoplay></video><script src="/hls.min.js"></script><script src="/swarmcast-hls.js"></script>
    <script>const hls = new Hls(); hls.attachMedia(document.querySelector("video")); hls.loadSource("${SITE}/b/index.m3u8");
    window.player = SwarmcastHls.attachSwarm(hls, { link: "${link}" });</script>`);
  await at(70);
  const shown = (await page.since(0)).filter((it) => it.frame < SLATE_BASE);
  return { share: Math.round((100 * shown.filter((it) => it.frame < B_BASE).length) / shown.length), state: shown.at(-1).state };
}
const [right, late, early] = await Promise.all([[b, 0], [a, 36], [a, 0]].map(watch));
const words = (it) => `${it.share}% (${it.state})`;
finish(right.share !== 0 || late.share !== 0 ? 2 : Number(early.share > 0),
  `after kickoff match A was on screen: B's link ${words(right)}; A's link, opened late ${words(late)}, opened on the slate ${words(early)}`);
