// What the scripts in this folder share: a sealed network, a clip whose frames show their numbers,
// an origin, a site and browsers. Run each as root from the project's root, after `make build web`:
//   node SCRIPT.mjs target/release/swarmcast
// Exit status: 1 if the fault is there, 0 if not, 2 if the run or its control failed.

import { execFileSync, spawn, spawnSync } from "node:child_process";
import { existsSync, mkdtempSync, readFileSync, renameSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { createRequire } from "node:module";
import { tmpdir } from "node:os";
import { extname, resolve } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

export { sleep };
export const IP = "198.18.0.1";
export const FPS = 25;
export const SWARMCAST = resolve(process.argv[2] ?? "target/release/swarmcast");
export const WEB = resolve("web");
const DIST = process.env.DIST ?? `${WEB}/dist`;

// Everything runs in new network, mount and process namespaces, and ends with this script.
if (!process.env.SEALED) {
  const flags = ["--net", "--pid", "--fork", "--mount-proc", "--kill-child"];
  const env = { ...process.env, SEALED: mkdtempSync(`${tmpdir()}/swarmcast-`) };
  const args = [...flags, "sh", "-c", '"$@"; exit $?', "sh", ...process.argv];
  const { status } = spawnSync("unshare", args, { stdio: "inherit", env });
  rmSync(env.SEALED, { recursive: true, force: true, maxRetries: 5 });
  process.exit(status ?? 2);
}
export const SCRATCH = process.env.SEALED;
export const sh = (line) => execFileSync("sh", ["-ec", line], { encoding: "utf8" });
export function finish(status, words) {
  console.log(`${["OK", "FAULT", "RUN FAILED"][status]}: ${words}`);
  process.exit(status);
}
process.on("uncaughtException", (error) => finish(2, error.stack));
process.on("unhandledRejection", (error) => finish(2, error?.stack));
setTimeout(() => finish(2, "out of time"), 1000 * (process.env.LIMIT_S ?? 280));
sh(`ip link set lo up; ip link add name eth0 type veth peer name far; ip addr add ${IP}/24 dev eth0
    ip link set eth0 up; ip link set far up; ip route add default via 198.18.0.2`);

/** H.264 and AAC in MPEG-TS. The frame's number, plus `base`, is in binary along the bottom edge. */
export function clip({ seconds = 240, keyframeSeconds = 2, base = 0, kbps = 500, isLarge = false } = {}) {
  const path = `${tmpdir()}/swarmcast-clip-${seconds}-${keyframeSeconds}-${base}-${kbps}${isLarge ? "-large" : ""}.ts`;
  const bit = (_, nth) =>
    `drawbox=x=iw*${nth}/16:y=ih-48:w=iw/16:h=48:c=white:t=fill:enable='mod(floor((n+${base})/${2 ** nth}),2)'`;
  const filters = ["drawbox=y=ih-48:c=black:t=fill", ...Array.from({ length: 16 }, bit)];
  if (isLarge) filters.push("scale=1920:1080");
  const part = `${SCRATCH}/clip.part`;
  const command = `-nostdin -v error -y -f lavfi -i testsrc2=size=320x180:rate=${FPS} -f lavfi -i sine
    -t ${seconds} -vf ${filters} -c:v libx264 -preset ${isLarge ? "superfast -threads 6" : "veryfast -threads 2"} -tune zerolatency -pix_fmt yuv420p
    -g ${keyframeSeconds * FPS} -sc_threshold 0 -b:v ${kbps}k -maxrate ${kbps}k -bufsize ${kbps / 2}k${kbps > 2000 ? " -x264-params nal-hrd=cbr" : ""}
    -c:a aac -ac 2 -b:a 48k -pes_payload_size 0 -f mpegts ${part}`;
  if (!existsSync(path)) (execFileSync("ffmpeg", command.split(/\s+/)), renameSync(part, path));
  return path;
}

export const pidOf = (packet) => packet.readUInt16BE(1) & 0x1fff;
export const [VIDEO_PID, AUDIO_PID] = [0x100, 0x101];

/** The clip as a list of frames, each a list of packets. */
export function framesOf(path) {
  const [bytes, frames] = [readFileSync(path), []];
  let [packets, end] = [[], 0];
  for (let at = 0; at < bytes.length; at += 188) {
    const packet = bytes.subarray(at, at + 188);
    if (pidOf(packet) === VIDEO_PID && packet[1] & 0x40 && end > 0) frames.push(packets.splice(0, end));
    packets.push(packet);
    if (pidOf(packet) === VIDEO_PID) end = packets.length;
  }
  return frames;
}

/** Writes frame n at `began + n / 25` s to whatever `feed.input` is, through `feed.edit(packets, n)`. */
export async function play(frames, feed) {
  for (const [nth, packets] of frames.entries()) {
    await sleep(Math.max(0, feed.began + (1000 * nth) / FPS - Date.now()));
    if (feed.input?.writable) feed.input.write(Buffer.concat(feed.edit?.(packets, nth) ?? packets));
  }
}

let nextPort = 7350;

export class Origin {
  log = "";

  /** With `frames` it is fed them on its standard input. */
  static async start(flags, frames) {
    const origin = Object.assign(new Origin(), { flags, port: (nextPort += 10) });
    origin.data = `${SCRATCH}/origin-${origin.port}`;
    await origin.resume();
    origin.began = Date.now();
    if (frames) play(frames, origin);
    return origin;
  }

  async resume() {
    const cap = this.flags.includes("--cap") ? [] : ["--cap", "20Mbit"];
    const args = ["origin", "--data", this.data, "--listen", `${IP}:${this.port}`, ...cap, ...this.flags];
    this.process = spawn(SWARMCAST, args, { stdio: ["pipe", "ignore", "pipe"] });
    const before = this.log.length;
    this.process.stderr.on("data", (text) => (this.log += text));
    // Shows any panic to audit/run_cases.py.
    this.process.stderr.on("data", (text) => text.includes("panicked at") && console.log(`${text}`));
    this.input = this.process.stdin.on("error", () => {});
    await until(() => this.log.length > before && existsSync(`${this.data}/link`), 20, () => this.log);
    this.link = readFileSync(`${this.data}/link`, "utf8").trim();
  }

  /** How many seconds ago it was given this frame. */
  age(frame, at = Date.now()) {
    return (at - this.began) / 1000 - frame / FPS;
  }
}

export async function until(test, seconds, describe = () => String(test)) {
  for (const began = Date.now(); Date.now() - began < 1000 * seconds; await sleep(100)) {
    const value = await test();
    if (value) return value;
  }
  finish(2, `never happened: ${await describe()}`);
}

/** Serves the player's files, hls.js, SCRATCH, and `pages`: each a text, or a function of the request. */
export function site(pages = {}, port = 80) {
  const types = { ".js": "text/javascript", ".wasm": "application/wasm", ".html": "text/html" };
  const folders = [DIST, `${WEB}/node_modules/hls.js/dist`, SCRATCH];
  createServer((request, response) => {
    const url = new URL(request.url, `http://${request.headers.host}`);
    let name = url.pathname;
    const page = pages[name] ?? pages["*"]?.(url);
    const path = page?.path ?? folders.map((it) => it + name).find(existsSync);
    const body = typeof page === "string" ? page : path && existsSync(path) && readFileSync(path);
    response.setHeader("Access-Control-Allow-Origin", "*").setHeader("Cache-Control", "no-store");
    if (!body) return response.writeHead(404).end();
    response.setHeader("Content-Type", types[extname(name)] ?? "application/octet-stream");
    const [, first, last] = /bytes=(\d+)-(\d+)/.exec(request.headers.range)?.map(Number) ?? [];
    if (first === undefined) return response.end(body);
    response.writeHead(206, { "Content-Range": `bytes ${first}-${last}/${body.length}` });
    response.end(body.subarray(first, last + 1));
  }).listen(port);
  return `http://${IP}:${port}`;
}

/** Runs in a page. `look()` says which frame is on the screen, if any is. */
export function probe() {
  const context = new OffscreenCanvas(16, 1).getContext("2d", { willReadFrequently: true });
  window.parts = () => {
    const element = document.querySelector("swarmcast-player");
    const root = element?.shadowRoot ?? document;
    return { root, video: root.querySelector("video"), player: element?.player ?? window.player };
  };
  window.numberOf = (source) => {
    const [width, height] = [source.videoWidth ?? source.width, source.videoHeight ?? source.height];
    if (!width || source.readyState < 1) return undefined;
    context.clearRect(0, 0, 16, 1);
    context.drawImage(source, 0, height * 0.9, width, 2, 0, 0, 16, 1);
    const { data } = context.getImageData(0, 0, 16, 1);
    if (data[3] === 0) return undefined;
    return Array.from({ length: 16 }, (_, bit) => (data[4 * bit] > 128) << bit).reduce((a, b) => a | b);
  };
  window.look = () => {
    const { root, video, player } = parts();
    if (!video) return { at: Date.now() };
    const isVisible = (it) => it && !it.hidden && getComputedStyle(it).opacity !== "0";
    const top = [root.querySelector(".fallback"), root.querySelector("canvas"), video].find(isVisible);
    const { paused, muted, currentTime, error } = video;
    const [state, delay] = [player?.state, player?.stats?.delay];
    const on = top && (top.className || top.localName);
    return { at: Date.now(), frame: top && numberOf(top), on, state, delay, paused, muted, currentTime, error: error?.message };
  };
}

export const ELEMENT = (link, more = "") => `<!doctype html><body style="margin:0">
  <script src="/swarmcast.js"></script><swarmcast-player link="${link}" ${more}></swarmcast-player>`;
/** The first example of web/README.md. */
export const LIBRARY = (link, config = "") => `<!doctype html><body style="margin:0">
  <video controls autoplay playsinline style="width:100%"></video><script src="/swarmcast.js"></script>
  <script>window.player = new Swarmcast(${config});
  player.attachMedia(document.querySelector("video")); player.loadSource("${link}");</script>`;

export async function chromium({ args = [], ...options } = {}) {
  const driver = createRequire(`${WEB}/`)("playwright-core").chromium;
  const executablePath = process.env.CHROMIUM ?? sh("command -v chromium").trim();
  const flags = ["--disable-gpu", "--autoplay-policy=no-user-gesture-required",
    "--disable-features=WebRtcHideLocalIpsWithMdns", ...args];
  process.env.TMPDIR = SCRATCH;
  const browser = await driver.launch({ executablePath, args: flags, ...options });
  delete process.env.TMPDIR;
  browser.open = async (url, ...scripts) => {
    const page = await browser.newPage({ viewport: { width: 640, height: 480 } });
    page.errors = [];
    page.on("pageerror", (error) => page.errors.push(error.message));
    for (const script of [probe, ...scripts]) await page.addInitScript(script);
    await page.goto(url);
    page.look = () => page.evaluate(() => look());
    page.live = (seconds = 40) =>
      until(async () => { const it = await page.look(); return it.state === "live" && it.frame > 0; },
        seconds, async () => `${url} did not play: ${JSON.stringify(await page.look())} ${page.errors}`);
    return page;
  };
  return browser;
}

/** The number of the frame in a screenshot of a page whose picture is 640 by 360 at its top left. */
export async function screenshotFrame(page, path) {
  const input = await page.screenshot({ path });
  const args = "-v error -i - -vf crop=640:2:0:272,scale=16:1:flags=neighbor -pix_fmt gray -f rawvideo -";
  const row = execFileSync("ffmpeg", args.split(" "), { input });
  return [...row].reduce((sum, value, bit) => sum | ((value > 128) << bit), 0);
}

/** Firefox needs no driver: the page's `console.log("report " + JSON)` lines are collected. */
export function firefox(url, { env = {}, headless = true } = {}) {
  const profile = mkdtempSync(`${SCRATCH}/firefox-`);
  const preferences = { "devtools.console.stdout.content": true, "dom.security.https_first": false,
    "network.proxy.type": 0, "network.manage-offline-status": false, "media.autoplay.default": 0,
    "network.captive-portal-service.enabled": false, "network.connectivity-service.enabled": false,
    "media.peerconnection.ice.obfuscate_host_addresses": false, "media.cubeb.force_null_context": true };
  writeFileSync(`${profile}/user.js`, Object.entries(preferences).map(([k, v]) => `user_pref("${k}", ${v});\n`).join(""));
  const args = [...(headless ? ["--headless"] : []), "--profile", profile, url];
  const child = spawn("firefox-esr", args, { env: { ...process.env, HOME: profile, ...env }, stdio: ["ignore", "pipe", "ignore"], detached: true });
  const reports = [];
  let held = "";
  child.stdout.on("data", (text) => {
    const lines = (held + text).split("\n");
    held = lines.pop();
    for (const line of lines) {
      const [, hex] = /report ([0-9a-f]+)/.exec(line) ?? [];
      if (hex) reports.push(JSON.parse(Buffer.from(hex, "hex")));
    }
  });
  const look = async () => reports.at(-1) ?? {};
  const live = (seconds = 60) => until(async () => (await look()).state === "live" && (await look()).frame > 0, seconds, () => `Firefox did not play: ${JSON.stringify(reports.at(-1))}`);
  return { child, reports, look, live, errors: [] };
}
/** Add this to a page for Firefox. */
export const REPORTING = `<script>(${probe})();
  window.tell = (it) => console.log("report " + [...new TextEncoder().encode(JSON.stringify(it))].map((b) => b.toString(16).padStart(2, "0")).join(""));
  setInterval(() => tell(look()), 50);</script>`;

export const show = (it, origin) =>
  `state ${it.state}, ${it.frame === undefined ? "no picture" : `frame ${it.frame} on ${it.on}, ${origin.age(it.frame, it.at).toFixed(1)} s old`}, reported delay ${it.delay?.toFixed(1)} s`;

/** Chromium on a screen of its own. `showsPicture()` looks for the clip's colours there, and needs nothing of the browser. */
export async function desktop() {
  spawn("Xvfb", [":9", "-nolock", "-nolisten", "unix", "-screen", "0", "800x600x24"], { stdio: "ignore" });
  await sleep(1500);
  const browser = await chromium({ headless: false, args: ["--on-desktop"], env: { ...process.env, DISPLAY: ":9", HOME: SCRATCH, TMPDIR: SCRATCH } });
  function showsPicture() {
    const args = "-v error -f x11grab -i :9 -frames:v 1 -s 200x150 -pix_fmt rgb24 -f rawvideo -";
    const pixels = execFileSync("ffmpeg", args.split(" "));
    const isVivid = (rgb) => Math.max(...rgb) - Math.min(...rgb) > 120;
    return Array.from({ length: 200 * 150 }, (_, nth) => pixels.subarray(3 * nth, 3 * nth + 3)).filter(isVivid).length > 300;
  }
  return { browser, showsPicture };
}
