// Plays addresses in Chromium, and prints how each went as JSON: node _play.mjs SECONDS PLAYER=URL...
// A PLAYER is hls.js, Shaka, Chromium or page. A URL that begins with "/" is a file.

/* global errors, video -- the page has them */
import { execSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { createRequire } from "node:module";
import { resolve } from "node:path";

const [seconds, ...wanted] = process.argv.slice(2);
const script = (path) => `<script>${readFileSync(path, "utf8").replaceAll("</script", "<\\/script")}</script>`;
const PAGES = {
  "hls.js": () => `${script("web/node_modules/hls.js/dist/hls.min.js")}<script>const hls = new Hls();
    hls.on(Hls.Events.ERROR, (_, it) => it.fatal && errors.push(it.details));
    hls.attachMedia(video); hls.loadSource(url);</script>`,
  Shaka: () => `${script("target/tools/shaka-player.js")}<script>const engine = new shaka.Player();
    engine.addEventListener("error", (it) => errors.push(it.detail.code));
    engine.attach(video).then(() => engine.load(url)).catch((it) => errors.push(it.code));</script>`,
  Chromium: () => "<script>video.src = url;</script>",
};
const site = createServer((request, response) => {
  const name = request.url.slice(1);
  if (PAGES[name]) {
    response.setHeader("Content-Type", "text/html; charset=utf-8");
    return response.end(`<video id="video" autoplay></video>
      <script>const url = location.hash.slice(1); window.errors = [];</script>${PAGES[name]()}`);
  }
  if (!wanted.some((it) => it.endsWith(`=${request.url}`))) return response.writeHead(404).end();
  const file = readFileSync(request.url);
  const from = Number(/\d+/.exec(request.headers.range ?? "0"));
  const range = `bytes ${from}-${file.length - 1}/${file.length}`;
  response.writeHead(206, { "Content-Range": range, "Content-Length": file.length - from }).end(file.subarray(from));
}).listen(0, "127.0.0.1");
const browser = await createRequire(`${resolve("web")}/`)("playwright-core").chromium.launch({
  executablePath: process.env.CHROMIUM ?? execSync("command -v chromium", { encoding: "utf8" }).trim(),
  args: ["--disable-gpu", "--autoplay-policy=no-user-gesture-required"],
});

/** The origin's own page. Its error is reported only if it is still there at the end, since the page may recover. */
async function ownPage(page, url) {
  await page.goto(url, { waitUntil: "commit" });
  let last = { time: 0, duration: 0, errors: [] };
  for (let nth = 0; nth < seconds && !(last.state === "ended" && last.time > 0); nth++) {
    await page.waitForTimeout(1000);
    last = await page.evaluate((last) => {
      const { player, shadowRoot } = document.querySelector("swarmcast-player") ?? {};
      if (!player?.timeline) return last;
      const [{ start, position, end }, error] = [player.timeline, shadowRoot.querySelector("video")?.error];
      const errors = error ? [`state ${player.state}, ${error.message}`] : [];
      return { time: position - start, duration: end - start, state: player.state, errors };
    }, last);
  }
  return last;
}

const results = wanted.map(async (it) => {
  const [, name, url] = /^(.*?)=(.*)/.exec(it);
  const page = await browser.newPage();
  if (name === "page") return ownPage(page, url);
  await page.goto(`http://127.0.0.1:${site.address().port}/${name}#${url}`, { waitUntil: "domcontentloaded", timeout: 60_000 });
  await page.waitForFunction(() => video.ended || video.error || errors.length, null, { timeout: seconds * 1000, polling: 500 }).catch(() => {});
  return page.evaluate(() => ({
    time: video.currentTime,
    duration: video.duration,
    ended: video.ended,
    pictures: video.getVideoPlaybackQuality().totalVideoFrames,
    soundBytes: video.webkitAudioDecodedByteCount,
    errors: [...new Set(errors), ...(video.error ? [video.error.message] : [])],
  }));
});
console.log(JSON.stringify(await Promise.all(results)));
await browser.close();
process.exit(0);
