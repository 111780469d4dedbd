// hls.js plays match A with the swarm attached, and the page then calls loadSource for match B.
// B's address differs from A's by its host (or, as a second case, its query). Both packagers number
// their segments by the same clock. Control: B differs by its path.
import { spawn } from "node:child_process";
import { mkdirSync, readFileSync, existsSync } from "node:fs";
import { IP, Origin, SCRATCH, chromium, clip, finish, framesOf, play, sh, site, sleep, until } from "./rig.mjs";

const [B_BASE, OTHER_IP] = [32768, "198.18.0.3"];
sh(`ip addr add ${OTHER_IP}/24 dev eth0`);
const feeds = { a: framesOf(clip()), b: framesOf(clip({ base: B_BASE })) };
const began = Date.now();
for (const [name, frames] of Object.entries(feeds)) {
  mkdirSync(`${SCRATCH}/${name}`);
  const args = `-v error -analyzeduration 200k -f mpegts -i - -c copy -f hls -hls_time 2 -hls_list_size 10 -hls_flags temp_file ${SCRATCH}/${name}/index.m3u8`;
  play(frames, { began, input: spawn("ffmpeg", args.split(" ")).stdin });
}
const pages = {
  "*": ({ hostname, pathname, search }) => {
    if (!pathname.startsWith("/live/")) return undefined;
    const path = `${SCRATCH}/${hostname === OTHER_IP || search === "?match=b" ? "b" : "a"}/${pathname.slice(6)}`;
    return path.endsWith("m3u8") && existsSync(path) ? readFileSync(path, "utf8").replaceAll(".ts", `.ts${search}`) : { path };
  },
};
const url = site(pages);
await sleep(9000);
const origin = await Origin.start(["--input", `${url}/live/index.m3u8`, "--public-input"]);
pages["/p.html"] = `<!doctype html><video muted autoplay></video><script src="/hls.min.js"></script><script src="/swarmcast-hls.js"></script>
  <script>window.hls = new Hls(); hls.attachMedia(document.querySelector("video")); hls.loadSource("${url}/live/index.m3u8");
  window.swarm = SwarmcastHls.attachSwarm(hls, { link: "${origin.link}", ignoreQuery: true });</script>`;

const browser = await chromium();
const cases = [
  { name: "control, another path", source: `${url}/b/index.m3u8` },
  { name: "another host", source: `http://${OTHER_IP}/live/index.m3u8` },
  { name: "another query", source: `${url}/live/index.m3u8?match=b` },
];
await Promise.all(cases.map(async (it) => {
  const page = await browser.open(`${url}/p.html`);
  await until(() => page.evaluate(() => swarm.stats.fromSwarm > 200_000), 60);
  await page.evaluate((source) => (hls.loadSource(source), hls.media.play().catch(() => {})), it.source);
  await sleep(3000);
  const seen = [];
  for (let tick = 0; tick < 60; tick++, await sleep(500)) seen.push((await page.look()).frame);
  it.wrong = seen.filter((frame) => frame < B_BASE).length;
  it.right = seen.filter((frame) => frame >= B_BASE).length;
  console.log(`${it.name}: of 60 looks in 30 s, ${it.right} showed match B and ${it.wrong} match A; swarm.state is ${await page.evaluate(() => swarm.state)}`);
}));
if (cases[0].wrong > 0 || cases[0].right < 40) finish(2, "the control failed");
const wrong = cases.filter((it) => it.wrong > 0).map((it) => it.name);
finish(wrong.length ? 1 : 0, wrong.length ? `the player asked for match B and showed match A: ${wrong.join(", ")}` : "only match B was shown");
