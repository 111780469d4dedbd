// `make crowd`: 16 browsers on lossy home links watch an origin that could serve three of them.
// `node crowd.js [NATIVE_VIEWERS]` makes that many of the 16 native.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { SERVER, gather, homeLink, joinSteps, summarise, watch } from "./rig/audience.js";
import { DIST, Origin, scratchFolder, start, startSite } from "./rig/broadcast.js";
import { loadClip } from "./rig/clip.js";
import { Network } from "./rig/network.js";

const VIEWERS = 16;
const SECONDS = Number(process.env.DURATION ?? 90);
const CAP_BYTES = 8e6 / 8;
const natives = Number(process.argv[2] ?? 0);

const frames = loadClip(120);
const network = new Network();
try {
  const links = Array.from({ length: VIEWERS }, (_, index) => homeLink(index, VIEWERS));
  const seats = await gather(network, links.slice(natives));
  const site = await startSite(await network.addHost(SERVER), DIST);
  const origin = await Origin.start(await network.addHost(SERVER), frames);
  const folder = scratchFolder(network);
  for (const [index, link] of links.slice(0, natives).entries()) {
    await start(await network.addHost({ ...link, filters: false }), [
      "watch",
      origin.link,
      "--events",
      `${folder}/${index}`,
    ]);
  }

  const visits = await watch(seats, `${site.url}/#${origin.link}`, SECONDS);
  const { sent, peak } = await origin.host.traffic();
  const figures = {
    ...summarise(visits, origin.began),
    origin_mb: sent / 1e6,
    origin_peak: peak / CAP_BYTES,
  };
  const events = links
    .slice(0, natives)
    .flatMap((_, it) => readFileSync(`${folder}/${it}`, "utf8").trim().split("\n"));
  const nativePlayed = events.filter((line) => line.includes('"played"')).length / events.length;
  console.table(visits.map((it) => tabulate(it, origin.began)));
  const isFirst = (it) => visits.find(({ link }) => link === it.link) === it;
  const [first, reopened] = [true, false].map((want) =>
    visits.filter((it) => isFirst(it) === want),
  );
  console.table({ first: joinSteps(first), reopened: joinSteps(reopened) });
  console.log(figures, natives ? { native_played: nativePlayed } : "");

  assert.deepEqual(
    visits.flatMap((visit) => visit.errors ?? []),
    [],
  );
  assert(figures.origin_peak <= 1, "the origin keeps to its cap");
  assert(figures.played >= 0.99 && !(nativePlayed < 0.99), "99% of generations play");
  assert(figures.first_picture_s.max < Infinity, "every tab gets a picture");
  assert(figures.delay_s.max < 8, "no picture on screen is 8 s old");
  assert(figures.first_picture_s.p50 < 3, "the median first picture comes within 3 s");
} finally {
  await network.close();
}

function tabulate(visit, began) {
  const { first_picture_s, after_loading_s, delay_s, stalls } = summarise([visit], began);
  const { link, played, skipped, parents, children, uplink, lag, forwarded, received } = visit;
  return {
    kbps: Math.round(link.kbps),
    estimate: uplink,
    first: first_picture_s.max,
    loaded: after_loading_s.max,
    lag: Number(lag?.toFixed(2)),
    delay: delay_s.max,
    ...{ played, skipped, stalls, parents, children },
    gave: Number((forwarded / received).toFixed(2)),
  };
}
