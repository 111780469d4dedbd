// `make compare`: Swarmcast and p2p-media-loader in turn, on the same video, browsers and links.
// `node compare.js [SYSTEM...]` runs only some. With $TRACE it tells of each visit.

import { readFileSync } from "node:fs";
import { loadavg } from "node:os";
import { setTimeout as sleep } from "node:timers/promises";
import {
  SERVER,
  cpuSeconds,
  describeVisit,
  gather,
  homeLink,
  summarise,
  watch,
} from "../test/rig/audience.js";
import { DIST, Origin, startSite } from "../test/rig/broadcast.js";
import { loadClip } from "../test/rig/clip.js";
import { Network } from "../test/rig/network.js";
import { Nginx } from "../test/rig/nginx.js";
import * as rival from "./rival/index.js";

const VIEWERS = Number(process.env.VIEWERS ?? 16);
const ROUNDS = Number(process.env.ROUNDS ?? 3);
const SECONDS = Number(process.env.DURATION ?? 75);
/** HLS needs some segments before anyone can join. */
const LEAD_MS = 9000;
const SYSTEMS = {
  "p2p-media-loader": rival,
  swarmcast: { buildPage: () => DIST, startOrigin: Origin.start },
  "swarmcast with an edge": { buildPage: () => DIST, startOrigin: startWithEdge },
};

/** The edge is on the origin's host, so that what both send is counted together. */
async function startWithEdge(host, frames) {
  const flags = ["--edge", `http://${host.ip}:8080`, "--edge-budget", "30Mbit"];
  const origin = await Origin.start(host, frames, flags);
  await Nginx.start(host, readFileSync(`${origin.data}/edge-nginx.conf`, "utf8"));
  return origin;
}

// A segment must begin with a keyframe, so both get one every second.
const frames = loadClip(120, 1);

async function run({ buildPage, startOrigin }, network) {
  const site = await startSite(await network.addHost(SERVER), await buildPage(network));
  const links = Array.from({ length: VIEWERS }, (_, index) => homeLink(index, VIEWERS));
  const seats = await gather(network, links, [
    `--unsafely-treat-insecure-origin-as-secure=${site.url}`,
  ]);
  const host = await network.addHost(SERVER);
  const { link, began } = await startOrigin(host, frames);
  await sleep(LEAD_MS);

  const cpu = () => [seats.map((seat) => seat.host), [host]].map(cpuSeconds);
  const before = cpu();
  const visits = await watch(seats, `${site.url}/#${link}`, SECONDS);
  const [viewersCpu, originCpu] = cpu().map((seconds, index) => seconds - before[index]);
  if (process.env.TRACE) visits.forEach((it) => console.error(describeVisit(it, began)));
  const { sent, peak } = await host.traffic();
  const total = (of) => visits.reduce((sum, visit) => sum + of(visit), 0);
  return {
    origin_mb: sent / 1e6,
    origin_peak_mbit: (peak * 8) / 1e6,
    ...summarise(visits, began),
    cores_a_viewer: viewersCpu / total((it) => (it.closedAt - it.openedAt) / 1000),
    origin_cores: originCpu / SECONDS,
    from_peers_mb: total((it) => it.downloaded?.p2p ?? it.forwarded ?? 0) / 1e6,
    machine_load: loadavg()[0],
  };
}

const rounded = (_, value) => (typeof value === "number" ? Number(value.toPrecision(4)) : value);
for (let round = 1; round <= ROUNDS; round++) {
  for (const name of process.argv.length > 2 ? process.argv.slice(2) : Object.keys(SYSTEMS)) {
    const network = new Network();
    try {
      console.log(JSON.stringify({ name, round, ...(await run(SYSTEMS[name], network)) }, rounded));
    } finally {
      await network.close();
    }
  }
}
