// `make match`: one tab meets as many peers as it would in three hours, and must not wear out.
// `node match.js [CONNECTIONS [VISITORS]]`: fewer visitors at a time make the same churn take longer.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { processesOf } from "./rig/audience.js";
import { DIST, Origin, SWARMCAST, scratchFolder, startSite } from "./rig/broadcast.js";
import { launch, newProfile, open, until } from "./rig/browser.js";
import { encode, splitFrames } from "./rig/clip.js";
import { KernelInternet } from "./rig/kernel-nat.js";
import { Processes } from "./rig/network.js";

/** In the simulator, with 30% of viewers failing each minute, a tab makes one every three seconds. */
const CONNECTIONS = Number(process.argv[2] ?? 3600);
const VISITORS = Number(process.argv[3] ?? 12);
const VISIT_MS = 1500;
/** Twice what the churn should take. */
const CLIP_S = Math.ceil(30 + (2 * CONNECTIONS * VISIT_MS) / VISITORS / 1000);
/** A slow stream lets the tab feed every visitor, at little cost to the machine. */
const KBPS = 250;
const SAMPLE_MS = 5000;
/** Over the second half of the run. For 1,800 connections, that is under 10 kB each. */
const MOST_GROWTH_MB = 15;

/** Runs in the page. A closed connection counts against the browser's limit until it is collected. */
function countConnections() {
  const counts = (window.counts = { made: 0, refused: 0, alive: 0, mostAlive: 0 });
  const registry = new FinalizationRegistry(() => (counts.alive -= 1));
  window.RTCPeerConnection = new Proxy(RTCPeerConnection, {
    construct(target, details) {
      counts.refused += 1;
      const peer = new target(...details);
      counts.refused -= 1;
      counts.made += 1;
      counts.mostAlive = Math.max(counts.mostAlive, ++counts.alive);
      registry.register(peer);
      return peer;
    },
  });
}

function residentMegabytes(host) {
  const kilobytes = processesOf([host]).map(
    (pid) => /RssAnon:\s+(\d+)/.exec(readFileSync(`/proc/${pid}/status`, "utf8"))?.[1] ?? 0,
  );
  return Math.round(kilobytes.reduce((sum, it) => sum + Number(it), 0) / 1000);
}

/** Native viewers come to `host` one after another. Every fourth goes without a word. */
async function visitUntil(isOver, host, link) {
  const flags = ["watch", link, "--output", "/dev/null", "--no-port-mapping"];
  for (let nth = 0; !isOver(); nth++) {
    const viewer = host.spawn(SWARMCAST, flags, { stdio: "ignore" });
    await sleep(VISIT_MS * (0.5 + Math.random()));
    viewer.kill(nth % 4 === 3 ? "SIGKILL" : "SIGTERM");
  }
}

/** The browser is never asked to collect garbage, which would hide its limit. */
async function sample(page, host) {
  const seen = await page.evaluate(() => {
    const { played, skipped } = document.querySelector("swarmcast-player").stats;
    const seconds = Math.round(performance.now() / 1000);
    return { seconds, ...counts, played, skipped, pictures: sightings.splice(0).length };
  });
  return { ...seen, megabytes: residentMegabytes(host) };
}

function medianMegabytes(samples) {
  return samples.map((it) => it.megabytes).sort((a, b) => a - b)[samples.length >> 1];
}

const processes = new Processes();
let isOver = false;
try {
  const internet = await KernelInternet.start(processes, 0);
  const clip = `${scratchFolder(processes)}/clip.ts`;
  encode(clip, CLIP_S, 2, KBPS);
  const frames = splitFrames(readFileSync(clip));
  const origin = await Origin.start(await internet.server(), frames, ["--cap", "3Mbit"]);
  const site = await startSite(await internet.server(), DIST);
  const home = await internet.home("cone");
  const profile = await newProfile(await launch(home));
  await profile.addInitScript(countConnections);
  const page = await open(profile, `${site.url}/#${origin.link}`);
  await until(page, ({ sightings }) => sightings?.length > 0);
  for (let nth = 0; nth < VISITORS; nth++) {
    visitUntil(() => isOver, await internet.home("cone"), origin.link);
  }

  const samples = [];
  do {
    await sleep(SAMPLE_MS);
    samples.push(await sample(page, home));
    console.log(JSON.stringify(samples.at(-1)));
    assert.equal(samples.at(-1).refused, 0, "the browser makes every connection");
    assert(samples.at(-1).pictures > 0, "the picture moves");
  } while (samples.at(-1).made < CONNECTIONS);

  const fifth = (from) => samples.slice(from * samples.length, (from + 0.2) * samples.length);
  const [middle, end] = [fifth(0.3), fifth(0.8)].map(medianMegabytes);
  const { played, skipped, mostAlive } = samples.at(-1);
  console.log(`${middle} MB, then ${end} MB. At most ${mostAlive} connections were uncollected.`);
  assert(end - middle <= MOST_GROWTH_MB, "its memory is flat");
  assert(played >= 99 * skipped, "99% of generations play");
  assert.equal(page.errors, undefined);
} finally {
  isOver = true;
  await processes.close();
}
