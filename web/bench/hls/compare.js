// `make compare-hls`: hls.js alone, with p2p-media-loader and with our loader, by turns, on the same
// HLS service, browsers and links. The argument is `segments` or `parts`.

import { once } from "node:events";
import { loadavg } from "node:os";
import { SERVER, gather, homeLink, summarise, watch } from "../../test/rig/audience.js";
import { Origin, scratchFolder, start, startSite } from "../../test/rig/broadcast.js";
import { loadClip } from "../../test/rig/clip.js";
import { ffmpeg, lowLatency } from "../../test/rig/hls/packagers.js";
import { HlsService } from "../../test/rig/hls/service.js";
import { Network, here } from "../../test/rig/network.js";
import { buildPage } from "./page.js";

const VIEWERS = Number(process.env.VIEWERS ?? 16);
const ROUNDS = Number(process.env.ROUNDS ?? 3);
const SECONDS = Number(process.env.DURATION ?? 180);
const CAP = process.env.CAP ?? "4Mbit";
/** As in the third promise, 30% of the viewers leave each minute. Each is replaced by a newcomer. */
const CHURN_MS = 60_000 / (0.3 * VIEWERS);
/** Players begin three segments from the end. */
const LEAD_S = 14;

/** `config` is what a site would give hls.js to let a swarm help. Alone, it has its defaults. */
const WORKLOADS = {
  segments: { packager: ffmpeg, seconds: 4, config: {} },
  parts: { packager: lowLatency, seconds: 1, config: { liveSyncDuration: 4 } },
};
const workload = WORKLOADS[process.argv[2]];

/** Each starts its servers on `host`, and returns what its page must be told. */
const SYSTEMS = {
  alone: () => ({}),
  async "p2p-media-loader"(host) {
    await once(host.spawn(process.execPath, [here("../../bench/rival/tracker.js")]).stdout, "data");
    await start(host, ["tracker", `swarmcast://${"00".repeat(32)}@${host.ip}:1`]);
    return { tracker: host.ip };
  },
  async swarmcast(host, service) {
    const flags = ["--input", service.url(), "--public-input", "--cap", CAP];
    const origin = await Origin.start(host, undefined, flags);
    return { link: origin.link, config: workload.config };
  },
};
const USUAL = Object.keys(SYSTEMS);
Object.assign(SYSTEMS, { "shaka-alone": SYSTEMS.alone, "shaka-swarmcast": SYSTEMS.swarmcast });

const frames = loadClip(
  60 * Math.ceil((LEAD_S + SECONDS + 10) / 60),
  2,
  Number(process.env.KBPS ?? 2000),
);

async function run(name, network) {
  const [web, cdn, own] = await Promise.all([1, 2, 3].map(() => network.addHost(SERVER)));
  const folder = scratchFolder(network);
  await buildPage(name, folder);
  const site = await startSite(web, folder);
  const links = Array.from({ length: VIEWERS }, (_, index) => homeLink(index, VIEWERS));
  const flags = [`--unsafely-treat-insecure-origin-as-secure=${site.url}`];
  const seats = await gather(network, links, flags);
  const service = await HlsService.start(cdn, frames, workload.packager, workload);
  const settings = { url: service.url(), ...(await SYSTEMS[name](own, service)) };
  await service.at(LEAD_S);

  const sent = () => Promise.all([web, cdn, own].map(async (it) => (await it.traffic()).sent));
  const before = await sent();
  const page = `${site.url}/#${encodeURI(JSON.stringify(settings))}`;
  const visits = await watch(seats, page, SECONDS, CHURN_MS);
  const [site_mb, cdn_mb, own_mb] = (await sent()).map((bytes, nth) => (bytes - before[nth]) / 1e6);
  const { first_picture_s, delay_s, stalls, stalled, tabs } = summarise(visits, service.began);
  const total = (of) => visits.reduce((sum, visit) => sum + (of(visit) ?? 0), 0) / 1e6;
  return {
    ...{ servers_mb: site_mb + cdn_mb + own_mb, site_mb, cdn_mb, own_mb },
    from_peers_mb: total((visit) => visit.fromSwarm ?? visit.downloaded?.p2p),
    ...{ first_picture_s, delay_s, stalls, stalled, tabs },
    machine_load: loadavg()[0],
  };
}

const rounded = (_, value) => (typeof value === "number" ? Number(value.toPrecision(4)) : value);
for (let round = 1; round <= ROUNDS; round++) {
  for (const name of process.env.SYSTEMS?.split(" ") ?? USUAL) {
    const network = new Network();
    try {
      const result = { workload: process.argv[2], name, round, ...(await run(name, network)) };
      console.log(JSON.stringify(result, rounded));
    } finally {
      await network.close();
    }
  }
}
