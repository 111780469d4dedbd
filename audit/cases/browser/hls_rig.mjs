// A broadcast with --hls behind a cache, and six stock players that each say which frames they show.

import { execFileSync, spawn } from "node:child_process";
import { existsSync, openSync, readFileSync, renameSync, writeFileSync } from "node:fs";
import { Socket } from "node:net";
import { Nginx } from "../../../web/test/rig/nginx.js";
import { IP, Origin, SCRATCH, SWARMCAST, chromium, clip, play, site, sleep } from "./rig.mjs";
import { framesOf } from "./rig.mjs";

const [WIDTH, HEIGHT] = [320, 180];

/** The clip in two renditions, with sound in English and in French. */
export function richClip(languages = ["eng", "fra"]) {
  const [plain, path] = [clip(), clip().replace(".ts", `-rich-${languages.length}.ts`)];
  const sounds = languages.map((it, nth) => `-map 0:a -metadata:s:a:${nth} language=${it}`).join(" ");
  const command = `-nostdin -v error -y -i ${plain} -map 0:v -map 0:v ${sounds} -c copy
    -c:v:1 libx264 -preset veryfast -threads 2 -tune zerolatency -g 50 -sc_threshold 0 -b:v:1 200k
    -pes_payload_size 0 -f mpegts ${SCRATCH}/rich`;
  if (!existsSync(path)) {
    execFileSync("ffmpeg", command.split(/\s+/));
    renameSync(`${SCRATCH}/rich`, path);
  }
  return path;
}

let nextPort = 8080;
// Origins are given every tenth port after this.
let standbyPort = 7350;

/** A paid broadcast from a pair of origins. `cache` is "nginx", "varnish" with its defaults, or "none". */
export async function broadcast(path, cache, more = []) {
  const port = (nextPort += 1);
  const edge = cache === "none" ? [] : ["--edge", `http://${IP}:${port}`, "--edge-budget", "1Gbit"];
  const flags = ["--hls", "--require-tickets", "--cap", "200Mbit", ...edge, ...more];
  const first = await Origin.start([...flags, "--standby", `${IP}:${(standbyPort += 20)}`]);
  const second = await Origin.start([...flags, "--standby-for", `${IP}:${first.port}`, "--key", `${first.data}/key`]);
  first.began = second.began = Date.now();
  const frames = framesOf(path);
  for (const origin of [first, second]) play(frames, origin);
  if (cache === "nginx") {
    const config = readFileSync(`${first.data}/edge-nginx.conf`, "utf8").replaceAll(":7359", `:${port + 1000}`);
    first.nginx = await Nginx.start({ spawn, network: { onClose() {} } }, config);
  } else if (cache === "varnish") {
    const backend = (name, it) => `backend ${name} { .host = "${IP}"; .port = "${it.port}"; }`;
    writeFileSync(
      `${SCRATCH}/${port}.vcl`,
      `vcl 4.1; ${backend("first", first)} ${backend("second", second)}
       sub vcl_backend_fetch {
         set bereq.http.Swarmcast-Edge-Key = "${readFileSync(`${first.data}/edge-key`, "utf8").trim()}";
         if (bereq.retries > 0) { set bereq.backend = second; }
       }
       sub vcl_backend_error { if (bereq.retries == 0) { return (retry); } }`,
    );
    const args = `-F -j none -T none -a ${IP}:${port} -n ${SCRATCH}/varnish-${port} -f ${SCRATCH}/${port}.vcl`;
    spawn("/usr/sbin/varnishd", args.split(" "), { stdio: "ignore" });
  }
  const link = execFileSync(SWARMCAST, ["ticket", "--data", first.data], { encoding: "utf8" });
  const server = `http://${IP}:${cache === "none" ? first.port : port}`;
  return { first, second, url: `${server}/hls/master.m3u8?${/ticket=\S+/.exec(link)}` };
}

/** Starts `watch`, and returns the address of its own HLS. */
export function localHls(origin, port) {
  const flags = ["--no-port-mapping", "--http", `${IP}:${port}`, "--allow-origin", `http://${IP}`];
  spawn(SWARMCAST, ["watch", origin.link, ...flags], { stdio: "ignore" });
  return `http://${IP}:${port}/stream.m3u8`;
}

/** Notes the number on each picture of `size` bytes that comes from `stream`, after any header that ends in a line. */
function readPictures(stream, size, sightings, hasHeaders = false) {
  let held = Buffer.alloc(0);
  stream.on("data", (more) => {
    held = Buffer.concat([held, more]);
    for (;;) {
      const start = hasHeaders ? held.indexOf("FRAME\n") + 6 : 0;
      if (start === 5 || held.length < start + size) return;
      const row = held.subarray(start + WIDTH * (HEIGHT - 20));
      const bits = Array.from({ length: 16 }, (_, bit) => (row[20 * bit + 10] > 128) << bit);
      sightings.push({ at: Date.now(), frame: bits.reduce((a, b) => a | b) });
      held = held.subarray(start + size);
    }
  });
}

function program(command, fifo) {
  const [name, ...args] = command.split(/\s+/);
  // VLC refuses to run as root.
  const user = fifo ? { uid: 65534 } : {};
  const child = spawn(name, args, { stdio: ["ignore", "pipe", "pipe"], env: { PATH: process.env.PATH, HOME: SCRATCH }, ...user });
  const player = { sightings: [], said: "", stop: () => child.kill("SIGKILL") };
  child.stderr.on("data", (text) => (player.said += text));
  readPictures(fifo ? new Socket({ fd: openSync(fifo, "r+"), writable: false }) : child.stdout, WIDTH * HEIGHT * 1.5, player.sightings, Boolean(fifo));
  return player;
}

const SCRIPTS = {
  "hls.js": `<script src="/hls.min.js"></script><script>window.hls = new Hls();
    hls.on(Hls.Events.ERROR, (_, it) => console.log(it.details, it.error?.message));
    hls.attachMedia(video); hls.loadSource(url);</script>`,
  Shaka: `<script src="/shaka.js"></script><script>window.engine = new shaka.Player();
    engine.addEventListener("error", (it) => console.log(it.detail.code));
    engine.attach(video).then(() => engine.load(url)).catch((it) => console.log(it.code));</script>`,
  Chromium: `<script>video.src = url; video.autoplay = !location.search;
    if (location.search) video.oncanplay = () => setTimeout(() => video.play(), location.search.slice(1));</script>`,
};
const HEAD = `<video id="video" muted autoplay crossorigin></video><script>const url = location.hash.slice(1);</script>`;
const pages = Object.entries(SCRIPTS).map(([name, script]) => [`/${name}.html`, HEAD + script]);
const SITE = site({ ...Object.fromEntries(pages), "/shaka.js": { path: "target/tools/shaka-player.js" } });
const browser = await chromium();

async function inBrowser(name, url, query = "") {
  const page = await browser.open(`${SITE}/${name}.html${query}#${url}`);
  const player = { page, sightings: [], said: "", stop: () => page.close() };
  page.on("console", (it) => (player.said += `${it.text()}\n`));
  (async () => {
    for (;;) {
      const { at, frame, error } = await page.look();
      if (frame !== undefined && frame !== player.sightings.at(-1)?.frame) player.sightings.push({ at, frame });
      if (error) player.said = error;
      await sleep(200);
    }
  })().catch(() => {});
  return player;
}

export const PLAYERS = {
  ...Object.fromEntries(Object.keys(SCRIPTS).map((name) => [name, (...how) => inBrowser(name, ...how)])),
  ffmpeg: (url) => program(`ffmpeg -v warning -i ${url} -map 0:v:0 -fps_mode passthrough -f rawvideo -`),
  GStreamer: (url) => program(`gst-launch-1.0 -q playbin3 uri=${url} audio-sink=fakeaudiosink video-sink=fdsink`),
  VLC(url) {
    const fifo = `${SCRATCH}/vlc-${(nextPort += 1)}`;
    execFileSync("sh", ["-c", `chmod 755 ${SCRATCH}; mkfifo -m 666 ${fifo}`]);
    return program(`vlc -I dummy --aout dummy --no-osd --vout yuv --yuv-chroma I420 --yuv-yuv4mpeg2 --yuv-file ${fifo} ${url}`, fifo);
  },
};
