// `make compare-proxy`: real ExoPlayer alone and through `swarmcast watch --playlist`, by turns, on the same
// HLS service and links. Nothing is decoded, so a stall is ExoPlayer's own return to buffering.

import { loadavg } from "node:os";
import { setTimeout as sleep } from "node:timers/promises";
import { SERVER, homeLink } from "./rig/audience.js";
import { Origin } from "./rig/broadcast.js";
import { loadClip } from "./rig/clip.js";
import { ExoPlayer } from "./rig/hls/exoplayer.js";
import { ffmpeg } from "./rig/hls/packagers.js";
import { WatchProxy } from "./rig/hls/proxy.js";
import { HlsService } from "./rig/hls/service.js";
import { Network } from "./rig/network.js";

const VIEWERS = Number(process.env.VIEWERS ?? 16);
const ROUNDS = Number(process.env.ROUNDS ?? 3);
const SECONDS = Number(process.env.DURATION ?? 180);
const CAP = process.env.CAP ?? "4Mbit";
/** `origin` or `swarm`: the origin dies half-way, and with `swarm` all that viewers send by UDP is lost too. */
const { KILL } = process.env;
/** As in the third promise, 30% of the viewers leave each minute. Each is replaced by a newcomer. */
const CHURN_MS = 60_000 / (0.3 * VIEWERS);
const [LEAD_S, ARRIVALS_MS, AWAY_MS] = [14, 8000, 2000];

const frames = loadClip(60 * Math.ceil((LEAD_S + SECONDS + 10) / 60));

/** Has a seat watch until each of the `closings`, and then again as a newcomer. Every other leaves with no goodbye. */
async function attend({ host, player }, closings, open) {
  for (const { at, silently } of closings) {
    const proxy = await open(host, player);
    await sleep(at - Date.now());
    player.type("stop");
    proxy?.process.kill(silently ? "SIGKILL" : "SIGTERM");
    await sleep(AWAY_MS);
  }
}

async function run(name, seats, [cdn, own]) {
  const service = await HlsService.start(cdn, frames, ffmpeg, { seconds: 4 });
  const flags = ["--input", service.url(), "--public-input", "--cap", CAP];
  const origin = name === "proxy" ? await Origin.start(own, undefined, flags) : undefined;
  await service.at(LEAD_S);
  const open = async (host, player) => {
    const proxy = origin && (await WatchProxy.start(host, origin.link, service.url()));
    player.type(proxy?.url ?? service.url());
    return proxy;
  };
  const sent = () => Promise.all([cdn, own].map(async (it) => (await it.traffic()).sent));
  const [before, began, closings] = [await sent(), Date.now(), seats.map(() => [])];
  for (let nth = 0, ms = ARRIVALS_MS + 10_000; ms < 1000 * SECONDS - 12_000; ms += CHURN_MS)
    closings[(nth * 5) % seats.length].push({ at: began + ms, silently: nth++ % 2 === 1 });
  const pictures = () => seats.reduce((sum, { player }) => sum + player.count("pictures"), 0);
  const picturesBefore = pictures();
  seats.forEach(({ player }) => player.lines.splice(0, player.lines.length - 1));
  const fault = async () => {
    await sleep(500 * SECONDS);
    await origin?.crash();
    const hosts = KILL === "swarm" ? seats.map(({ host }) => host) : [];
    await Promise.all(hosts.map((host) => host.block("video", "small", "sctp")));
  };
  const visits = seats.map(async (seat, index) => {
    await sleep((ARRIVALS_MS * index) / seats.length);
    await attend(seat, [...closings[index], { at: began + 1000 * SECONDS }], open);
  });
  await Promise.all([...visits, KILL && fault()]);
  const [cdn_mb, origin_mb] = (await sent()).map((bytes, nth) => (bytes - before[nth]) / 1e6);
  const harms = seats.map(({ player }) => player.harm);
  return {
    ...{
      cdn_mb,
      origin_mb,
      visits: seats.length + closings.flat().length,
      pictures: pictures() - picturesBefore,
    },
    stalls_ms: harms.flatMap(({ stalls }) => stalls),
    errors: harms.flatMap(({ errors }) => errors),
    machine_load: loadavg()[0],
  };
}

const rounded = (_, value) => (typeof value === "number" ? Number(value.toPrecision(5)) : value);
const network = new Network();
try {
  // Robolectric takes long to start, so the players stay from run to run, and the servers are new each time.
  const seat = async (_, index) => {
    const host = await network.addHost(homeLink(index, VIEWERS));
    return { host, player: new ExoPlayer(host, "typed") };
  };
  const seats = await Promise.all(Array.from({ length: VIEWERS }, seat));
  await Promise.all(seats.map(({ player }) => player.until(() => player.lines.length > 0, 600)));
  for (let round = 1; round <= ROUNDS; round++) {
    for (const name of process.env.SYSTEMS?.split(" ") ?? ["alone", "proxy"]) {
      const servers = await Promise.all([1, 2].map(() => network.addHost(SERVER)));
      console.log(JSON.stringify({ name, round, ...(await run(name, seats, servers)) }, rounded));
      await Promise.all([
        ...servers.map((it) => it.setCut(true)),
        ...seats.map(({ host }) => host.block()),
      ]);
    }
  }
} finally {
  await network.close();
}
