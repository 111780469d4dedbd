// `make receive-cost`: the cores that a browser takes to watch from twelve parents, and forward nothing.
// The picture is small and padded to $KBPS, so that little of the cost is decoding. Beside it, a plain
// video element plays the same picture from a file.

import { execFileSync } from "node:child_process";
import { writeFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { SERVER, cpuSeconds } from "./rig/audience.js";
import { DIST, Origin, scratchFolder, start, startSite } from "./rig/broadcast.js";
import { launch, open, read } from "./rig/browser.js";
import { clipPath, splitFrames } from "./rig/clip.js";
import { Network } from "./rig/network.js";

const KBPS = Number(process.env.KBPS ?? 6000);
const [PARENTS, SETTLING_S, SECONDS] = [12, 25, 30];
const HOME = { delay_ms: 15, loss: 0.05 };

/** @param {string} options */
const ffmpeg = (options) =>
  execFileSync("ffmpeg", `-v error -i ${clipPath(120, 2, 500)} ${options}`.split(/\s+/), {
    maxBuffer: 1 << 30,
  });

const network = new Network();
try {
  const folder = scratchFolder(network);
  ffmpeg(`-c copy -movflags faststart ${folder}/plain.mp4`);
  writeFileSync(`${folder}/plain.html`, '<video autoplay muted width=480 src="plain.mp4"></video>');
  const rate = `${Math.round(0.95 * KBPS)}k`;
  const padded = ffmpeg(`-c:a copy -c:v libx264 -preset veryfast -tune zerolatency -g 50 -qmin 24
    -b:v ${rate} -maxrate ${rate} -bufsize ${KBPS / 4}k -nal-hrd cbr -f mpegts -`);
  const site = await startSite(await network.addHost(), folder, DIST);
  const seat = async () => {
    const host = await network.addHost({ ...HOME, filters: true });
    return {
      host,
      profile: await (await launch(host)).newContext({ viewport: { width: 480, height: 400 } }),
    };
  };
  const [ours, plain] = [await seat(), await seat()];
  const flags = ["--cap", `${3 * KBPS}kbit`, "--repackage"];
  const { link } = /** @type {any} */ (
    await Origin.start(await network.addHost(SERVER), splitFrames(padded), flags)
  );
  for (let nth = 0; nth < PARENTS; nth++) await start(await network.addHost(HOME), ["watch", link]);
  await sleep(3000);
  const page = await open(ours.profile, `${site.url}/?peers=take#${link}`);
  await open(plain.profile, `${site.url}/plain.html`);
  await sleep(1000 * SETTLING_S);
  const used = () => [ours, plain].map(({ host }) => cpuSeconds([host]));
  const [before, { received: receivedBefore }] = [used(), await read(page)];
  await sleep(1000 * SECONDS);
  const [cores, plainCores] = used().map((seconds, nth) => (seconds - before[nth]) / SECONDS);
  const { received, skipped, parents, lag } = await read(page);
  const mbit = (8e-6 * (received - receivedBefore)) / SECONDS;
  const figures = { cores, plainCores, above: cores - plainCores, mbit, skipped, parents, lag };
  console.log(
    Object.entries(figures)
      .map(([name, value]) => `${name} ${value?.toFixed(3)}`)
      .join(", "),
  );
} finally {
  await network.close();
}
