// `make link-cost`: what an RTP link takes to open and to run, from the packets of real browsers.
// The origin can send less than two streams, so it feeds one browser, and that feeds the other.

import { writeFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { DIST, Origin, scratchFolder, startSite } from "../test/rig/broadcast.js";
import { loadClip } from "../test/rig/clip.js";
import { Network } from "../test/rig/network.js";
import { VIEWERS, reportingPage, timeUntil } from "../test/rig/reporting.js";

/** It is long, so that the time that a browser takes to think counts for little. */
const ROUND_TRIP_S = 0.2;
const LINK = { delay_ms: 250 * ROUND_TRIP_S };
const BROWSERS = ["Chromium", "Firefox"];
const RUNNING_MS = 15_000;

const bytesOf = (packets) => packets.reduce((sum, { length }) => sum + length, 0);
const isRtp = ({ kind }) => kind.endsWith(" rtp");

async function sentBy(host) {
  const named = ([at, to, ports, kind, length]) => ({ at, to, ports, kind, length });
  return (await host.record()).map(named);
}

/** The link on which `parent` sent `child` video. The child had made the offer. */
function describe(parent, child) {
  const isVideo = ({ to, kind }) => to === child.ip && kind === "video rtp";
  const { ports } = parent.packets.findLast(isVideo);
  const between = (from, to, [source, destination]) =>
    from.packets.filter((it) => it.to === to.ip && `${it.ports}` === `${[source, destination]}`);
  const [down, up] = [between(parent, child, ports), between(child, parent, ports.toReversed())];
  // A browser's first check says that it has the answer. Its replies to the parent's are shorter.
  const checked = up.find(({ kind, length }) => kind === "stun" && length > 110).at;
  const opened = up.find(isRtp).at;
  const video = down.filter(isVideo);
  const upkeep = up.filter((it) => it.at > video[0].at + 5 && !isRtp(it));
  const seconds = video.at(-1).at - video[0].at - 5;
  return {
    "round trips to open": Number(((opened - checked) / ROUND_TRIP_S).toFixed(1)),
    "bytes to open": bytesOf([...up, ...down].filter(({ at }) => at < opened)),
    "a video packet": video.map(({ length }) => length).sort((a, b) => a - b)[video.length >> 1],
    "upkeep, bytes/s": Math.round(bytesOf(upkeep) / seconds),
  };
}

async function measure(network, names) {
  const addHost = async (link) => {
    const host = await network.addHost({ ...LINK, ...link });
    await host.record();
    return host;
  };
  const origin = await Origin.start(await addHost(), loadClip(120), ["--cap", "4Mbit"]);
  const folder = scratchFolder(network);
  writeFileSync(`${folder}/index.html`, reportingPage(origin.link));
  const site = await startSite(await network.addHost(), folder, DIST);
  const hosts = [origin.host];
  for (const name of names) {
    hosts.push(await addHost({ filters: true }));
    await timeUntil(await VIEWERS[name](hosts.at(-1), site), () => true);
  }
  await sleep(RUNNING_MS);
  for (const host of hosts) host.packets = await sentBy(host);
  const feeds = (nth) => `${["The origin", ...names][nth]} feeds ${names[nth]}`;
  return names.map((_, nth) => ({ link: feeds(nth), ...describe(hosts[nth], hosts[nth + 1]) }));
}

const rows = [];
for (const names of BROWSERS.flatMap((first) => BROWSERS.map((second) => [first, second]))) {
  const network = new Network();
  try {
    rows.push(...(await measure(network, names)));
  } finally {
    await network.close();
  }
}
console.table(rows);
