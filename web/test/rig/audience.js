// A crowd of browsers on home links, whose tabs close and open, and what their screens showed.

import { readFileSync, readdirSync, readlinkSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { launch, newProfile, open, read } from "./browser.js";
import { ageOf } from "./clip.js";

export const LOSS = 0.05;
/** A server's link: no limit of its own, and near the middle of the network. */
export const SERVER = { delay_ms: 5, loss: LOSS };
const ARRIVALS_MS = 8000;
/** One tab closes this often, which for 16 viewers is three quarters of them a minute. */
const CHURN_MS = 5000;
const AWAY_MS = 2000;
const STALL_MS = 500;

/** Each viewer's link is dead for this long, as Wi-Fi may be, once in every period. */
const DROPOUT_MS = Number(process.env.DROPOUT_MS ?? 0);
const DROPOUT_PERIOD_MS = 25_000;
/** The longest round trip between two viewers. */
const LONGEST_RTT_MS = Number(process.env.LONGEST_RTT_MS ?? 100);
const JOIN_STEPS = ["admitted", "connected", "subscribed", "receiving", "playing"];

/** Uplinks spread log-evenly from 0.5 to 20 Mbit/s and delays evenly from 5 ms, in a mixed order. */
export function homeLink(index, count) {
  const spread = (step) => ((index * step + 5) % count) / (count - 1);
  const delay_ms = 5 + (LONGEST_RTT_MS / 4 - 5) * spread(3);
  return { kbps: 500 * 40 ** spread(7), delay_ms, loss: LOSS, filters: true };
}

/** What `read` gives for each running process. One that ends meanwhile is left out. */
function readEach(pids, read) {
  return pids.flatMap((pid) => {
    try {
      return read(pid);
    } catch {
      return [];
    }
  });
}

/** The ids of every process on these hosts. */
export function processesOf(hosts) {
  const namespaceOf = (pid) => readlinkSync(`/proc/${pid}/ns/net`);
  const namespaces = new Set(hosts.map(({ pid }) => namespaceOf(pid)));
  const pids = readdirSync("/proc").map(Number).filter(Boolean);
  return readEach(pids, (pid) => (namespaces.has(namespaceOf(pid)) ? [pid] : []));
}

/** CPU seconds used so far by every process on these hosts. */
export function cpuSeconds(hosts) {
  const ticks = readEach(processesOf(hosts), (pid) =>
    readFileSync(`/proc/${pid}/stat`, "utf8").split(") ").at(-1).split(" ").slice(11, 15),
  );
  return ticks.reduce((sum, it) => sum + Number(it), 0) / 100;
}

/** A browser for each link, started and idle. */
export function gather(network, links, browserArgs) {
  const seat = async (link) => {
    const host = await network.addHost(link);
    const profile = await newProfile(await launch(host, browserArgs));
    await profile.newPage();
    return { link, host, profile };
  };
  return Promise.all(links.map(seat));
}

/** Has them watch `url` for `seconds`. Returns one visit for each tab that was opened. */
export async function watch(seats, url, seconds, churnMs = CHURN_MS) {
  const [began, visits] = [Date.now(), []];
  const at = (ms) => sleep(Math.max(0, began + ms - Date.now()));
  const closings = seats.map(() => []);
  for (let nth = 0, ms = ARRIVALS_MS + 2 * CHURN_MS; ms < seconds * 1000 - 12_000; ms += churnMs) {
    closings[(nth * 5) % seats.length].push({ ms, silently: nth++ % 2 === 1 });
  }
  const attend = async ({ link, host, profile }, index) => {
    await at((ARRIVALS_MS * index) / seats.length);
    for (const { ms, silently } of [...closings[index], { ms: seconds * 1000 }]) {
      const page = await open(profile, url);
      const first = Date.now() - began + DROPOUT_PERIOD_MS * (0.3 + index / seats.length);
      for (let next = first; DROPOUT_MS && next + DROPOUT_MS < ms; next += DROPOUT_PERIOD_MS) {
        await at(next);
        await host.setCut(true);
        await sleep(DROPOUT_MS);
        await host.setCut(false);
      }
      await at(ms);
      visits.push({ link, closedAt: Date.now(), errors: page.errors, ...(await read(page)) });
      if (silently === undefined) return;
      await host.setCut(silently);
      await page.close();
      await at(ms + AWAY_MS);
      await host.setCut(false);
    }
  };
  await Promise.all(seats.map(attend));
  return visits;
}

function percentiles(values) {
  const sorted = [...values].sort((a, b) => a - b);
  const at = (share) => Number(sorted[Math.floor(share * (sorted.length - 1))]?.toFixed(2));
  return { p50: at(0.5), p90: at(0.9), max: at(1) };
}

/** The median seconds from opening the tab to each step of its join. */
export function joinSteps(visits) {
  const median = (of) => percentiles(visits.map((it) => (of(it) ?? Infinity) / 1000)).p50;
  return {
    tabs: visits.length,
    loaded: median((it) => it.playerAt - it.openedAt),
    ...Object.fromEntries(JOIN_STEPS.map((step, nth) => [step, median((it) => it.join?.[nth])])),
    picture: median((it) => (it.sightings[0]?.at ?? Infinity) - it.openedAt),
  };
}

/** In seconds: its first picture, each stall's start and length, and its delay every 8 s or so. */
export function describeVisit({ sightings, openedAt }, began) {
  const seconds = (ms) => (ms / 1000).toFixed(1);
  const stalls = sightings.flatMap(({ at }, nth) => {
    const ms = sightings[nth + 1]?.at - at;
    return ms > STALL_MS ? `${seconds(at - openedAt)}+${seconds(ms)}` : [];
  });
  const delays = sightings
    .filter((_, nth) => nth % 40 === 0)
    .map((it) => ageOf(it, began).toFixed(1));
  return `${seconds(sightings[0]?.at - openedAt)} [${stalls}] ${delays.join(" ")}`;
}

/** Figures from what was on screen, for a clip whose first frame went in at `began`. */
export function summarise(visits, began) {
  const total = (of) => visits.reduce((sum, visit) => sum + of(visit), 0);
  const first = ({ sightings }) => sightings[0]?.at ?? Infinity;
  const watchedMs = (visit) => Math.max(0, visit.closedAt - first(visit));
  // A frame is as old as it gets just before the next one seen, or the tab's closing, replaces it.
  const spellsOf = ({ sightings, closedAt }) =>
    sightings.map(({ at, frame }, index) => {
      const until = sightings[index + 1]?.at ?? closedAt;
      return { ms: until - at, age: ageOf({ at: until, frame }, began) };
    });
  const isStall = ({ ms }) => ms > STALL_MS;
  const share = (holds) => visits.filter(holds).length / visits.length;
  const spells = visits.flatMap(spellsOf);
  const stalls = spells.filter(isStall);
  const [played, skipped] = [total((it) => it.played), total((it) => it.skipped)];
  return {
    tabs: visits.length,
    played: played / (played + skipped),
    delay_s: percentiles(spells.map(({ age }) => age)),
    first_picture_s: percentiles(visits.map((it) => (first(it) - it.openedAt) / 1000)),
    after_loading_s: percentiles(visits.map((it) => (first(it) - it.playerAt) / 1000)),
    started_in_1s: share((it) => first(it) - it.openedAt <= 1000),
    never_stalled: share((it) => it.sightings.length > 0 && !spellsOf(it).some(isStall)),
    stalls: stalls.length,
    stalled: stalls.reduce((sum, { ms }) => sum + ms, 0) / total(watchedMs),
    stalled_150ms:
      total(({ stills }) => stills.reduce((sum, ms) => sum + ms, 0)) / total(watchedMs),
    watched_s: total(watchedMs) / 1000,
  };
}
