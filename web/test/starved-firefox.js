// `make starved-firefox [DURATION=120]`: how often Firefox's picture goes back, if it is short of video and its
// processes are stopped for moments. One page has a bare video element and never seeks. The others jump ahead by 0.2 s,
// plainly or by the player's `Seeker`. See journal 6202.

import { execFileSync, spawnSync } from "node:child_process";
import { writeFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { processesOf } from "./rig/audience.js";
import { scratchFolder, startSite } from "./rig/broadcast.js";
import { BARCODE_BITS, clipPath } from "./rig/clip.js";
import { Network, here } from "./rig/network.js";
import { OPENERS } from "./rig/reporting.js";

const SECONDS = Math.min(Number(process.env.DURATION ?? 120), 240);

/** Runs in the page. */
async function play(mode, bits, Seeker) {
  const video = document.querySelector("video");
  const pause = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
  const source = new MediaSource();
  video.src = URL.createObjectURL(source);
  await new Promise((resolve) => (source.onsourceopen = resolve));
  const buffer = source.addSourceBuffer('video/mp4; codecs="avc1.64000d,mp4a.40.2"');
  const clip = await (await fetch("clip.mp4")).arrayBuffer();
  const inHand = () => (video.buffered.length ? video.buffered.end(0) - video.currentTime : 0);

  // Firefox says `waiting` in a seek too.
  let [last, soughtAt, seeker] = [0, -Infinity, new Seeker(video)];
  video.onwaiting = () => video.seeking || console.log("count stalls");
  const context = new OffscreenCanvas(bits, 1).getContext("2d", { willReadFrequently: true });
  setInterval(() => {
    context.drawImage(video, 0, video.videoHeight - 8, video.videoWidth, 4, 0, 0, bits, 1);
    const { data } = context.getImageData(0, 0, bits, 1);
    let frame = 0;
    for (let bit = 0; bit < bits; bit++) frame |= (data[4 * bit] > 128) << bit;
    const isAtSeek = Math.abs(frame / 25 - soughtAt) < 0.06 && last / 25 > soughtAt;
    if (frame < last) console.log(`count ${isAtSeek ? "back_at_a_seek" : "back_otherwise"}`);
    last = frame;
  }, 8);
  setInterval(() => {
    if (mode !== "bare" && inHand() > 0.4 && !video.seeking && Math.random() < 0.3) {
      if (mode === "seeker") seeker.seek(video.currentTime + 0.2);
      else video.currentTime += 0.2;
      soughtAt = video.currentTime;
      console.log("count seeks");
    }
    seeker.look();
  }, 100);

  for (let at = 0; at < clip.byteLength;) {
    buffer.appendBuffer(clip.slice(at, (at += 20_000 + Math.floor(30_000 * Math.random()))));
    await new Promise((resolve) => (buffer.onupdateend = resolve));
    video.play();
    while (inHand() > 0.3 && video.readyState > 2) await pause(50);
    await pause(200 + 500 * Math.random());
  }
}

/** Firefox puts most of its processes in networks of their own. */
function withDescendants(pid) {
  const children = spawnSync("pgrep", ["-P", pid], { encoding: "utf8" }).stdout.match(/\d+/g) ?? [];
  return [pid, ...children.map(Number).flatMap(withDescendants)];
}

/** Stops all or half of the host's processes for up to 0.4 s at a time, as a busy machine does. */
async function starve(host, until) {
  const signal = (pids, name) =>
    pids.forEach((pid) => {
      try {
        process.kill(pid, name);
      } catch {
        // It has ended.
      }
    });
  const all = [...new Set(processesOf([host]).flatMap(withDescendants))];
  while (Date.now() < until) {
    const share = Math.random() < 0.5 ? 1 : 0.5;
    const pids = all.filter(() => Math.random() < share);
    signal(pids, "SIGSTOP");
    await sleep(30 + 370 * Math.random());
    signal(pids, "SIGCONT");
    await sleep(20 + 480 * Math.random());
  }
}

const network = new Network();
try {
  const folder = scratchFolder(network);
  const remux = `-v error -i ${clipPath(300, 1, 300)} -c copy -bsf:a aac_adtstoasc -frag_duration 160000
    -movflags delay_moov+default_base_moof ${folder}/clip.mp4`;
  execFileSync("ffmpeg", remux.split(/\s+/));
  const script = `import { Seeker } from "./seeker.js"; (${play})(location.search.slice(1), ${BARCODE_BITS}, Seeker)`;
  writeFileSync(
    `${folder}/index.html`,
    `<!doctype html><video muted></video><script type="module">${script}</script>`,
  );
  const site = await startSite(await network.addHost(), folder, here("../../src"));
  const watch = async (mode) => {
    const host = await network.addHost();
    const counts = { mode, stalls: 0, seeks: 0, back_at_a_seek: 0, back_otherwise: 0 };
    const count = (name) => name && counts[name]++;
    OPENERS.Firefox(host, `${site.url}/?${mode}`, (line) => count(/count (\w+)/.exec(line)?.[1]));
    await sleep(15_000);
    await starve(host, Date.now() + 1000 * SECONDS);
    console.log(JSON.stringify(counts));
  };
  await Promise.all(["bare", "plain", "seeker"].map(watch));
} finally {
  await network.close();
}
