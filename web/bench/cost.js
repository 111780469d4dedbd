// `make tab-cost`: where a tab's processor time and upload go, once a small swarm has settled.
// `node cost.js [SYSTEM...]`. It saves one tab's JavaScript profiles in the folder $PROFILE, if that is set.

import { once } from "node:events";
import { readFileSync, readdirSync, writeFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { SERVER, homeLink, processesOf } from "../test/rig/audience.js";
import { DIST, Origin, startSite } from "../test/rig/broadcast.js";
import { launch, open, read } from "../test/rig/browser.js";
import { loadClip } from "../test/rig/clip.js";
import { Network } from "../test/rig/network.js";

const VIEWERS = Number(process.env.VIEWERS ?? 16);
const [SETTLING_S, SECONDS] = [30, Number(process.env.DURATION ?? 30)];
const SYSTEMS = {
  swarmcast: async () => ({ buildPage: () => process.env.DIST ?? DIST, startOrigin: Origin.start }),
  "p2p-media-loader": () => import("./rival/index.js"),
};

const sum = (list, of) => list.reduce((total, it) => total + of(it), 0);
const round = (value) => Number(value.toPrecision(3));

/** CPU seconds so far by kind of process and name of thread. */
function threadSeconds(hosts) {
  const seconds = {};
  for (const pid of processesOf(hosts)) {
    try {
      const command = readFileSync(`/proc/${pid}/cmdline`, "utf8");
      const kind = /sub-type=(\w+)/.exec(command) ?? /--type=(\w+)/.exec(command);
      for (const task of readdirSync(`/proc/${pid}/task`)) {
        const file = (name) => readFileSync(`/proc/${pid}/task/${task}/${name}`, "utf8");
        const fields = file("stat").split(") ").at(-1).split(" ");
        const name = `${kind?.[1] ?? "browser"}: ${file("comm").trim().replace(/\d+$/, "")}`;
        seconds[name] = (seconds[name] ?? 0) + (Number(fields[11]) + Number(fields[12])) / 100;
      }
    } catch {
      // It has ended.
    }
  }
  return seconds;
}

/** A DevTools session with the worker of the page that `session` is with. */
async function workerOf(session) {
  const attached = once(session, "Target.attachedToTarget");
  await session.send("Target.setAutoAttach", { autoAttach: true, waitForDebuggerOnStart: false });
  const [{ sessionId }] = await attached;
  const send = async (method) => {
    const replied = once(session, "Target.receivedMessageFromTarget");
    const message = JSON.stringify({ id: 1, method });
    await session.send("Target.sendMessageToTarget", { sessionId, message });
    return JSON.parse((await replied)[0].message).result;
  };
  return { send };
}

async function profile(page, during) {
  const session = await page.context().newCDPSession(page);
  const record = async ([name, thread]) => {
    await thread.send("Profiler.enable");
    await thread.send("Profiler.start");
    await during;
    const { profile } = await thread.send("Profiler.stop");
    writeFileSync(`${process.env.PROFILE}/${name}.cpuprofile`, JSON.stringify(profile));
  };
  const worker = page.workers().length > 0 && { worker: await workerOf(session) };
  await Promise.all(Object.entries({ page: session, ...worker }).map(record));
}

async function measure({ buildPage, startOrigin }, network) {
  const [frames, site] = [
    loadClip(120, 1),
    await startSite(await network.addHost(SERVER), await buildPage(network)),
  ];
  const seat = async (_, index) => {
    const host = await network.addHost(homeLink(index, VIEWERS));
    const browser = await launch(host, [`--unsafely-treat-insecure-origin-as-secure=${site.url}`]);
    // Nothing reads the screen here, since that would be most of the cost.
    return { host, profile: await browser.newContext({ viewport: { width: 480, height: 400 } }) };
  };
  const seats = await Promise.all(Array.from({ length: VIEWERS }, seat));
  const origin = await network.addHost(SERVER);
  const { link } = await startOrigin(origin, frames);
  await sleep(6000);
  const visit = ({ profile }, nth) =>
    sleep(500 * nth).then(() => open(profile, `${site.url}/#${link}`));
  const [pages] = await Promise.all([Promise.all(seats.map(visit)), sleep(1000 * SETTLING_S)]);

  const hosts = seats.map(({ host }) => host);
  const sample = async () => ({
    at: performance.now() / 1000,
    threads: threadSeconds(hosts),
    traffic: await Promise.all([...hosts, origin].map((it) => it.traffic())),
    stats: await Promise.all(pages.map(read)),
  });
  const [before, during] = [await sample(), sleep(1000 * SECONDS)];
  await (process.env.PROFILE ? profile(pages[0], during) : during);
  const after = await sample();
  const rate = (of) => ((of(after) ?? 0) - (of(before) ?? 0)) / (after.at - before.at);

  const cores = Object.keys(after.threads)
    .map((name) => [name, rate((it) => it.threads[name]) / VIEWERS])
    .sort((a, b) => b[1] - a[1]);
  const largest = cores.filter(([, it]) => it > 0.001).map(([name, it]) => [name, round(it)]);
  console.table(Object.fromEntries(largest));

  const streamBytes = sum(frames, (it) => it.length) / 120;
  const forwarded = (nth) => rate((it) => it.stats[nth].forwarded);
  const everyone = [...after.traffic.keys()];
  const watchers = [...hosts.keys()].filter((nth) => forwarded(nth) === 0);
  const sent = (senders, kind, field) =>
    sum(senders, (nth) => rate((it) => it.traffic[nth].kinds[kind]?.[field]));
  const row = (kind) => ({
    "packets/s a tab": round(sent(everyone, kind, 0) / VIEWERS),
    "wire cost": round(sent(everyone, kind, 1) / VIEWERS / streamBytes),
    "a watcher's packets/s": round(sent(watchers, kind, 0) / watchers.length),
    "its kbit/s": round(sent(watchers, kind, 1) / watchers.length / 125),
  });
  const kinds = [
    "video rtp",
    "small rtp",
    "rtcp",
    "video",
    "small",
    "sctp",
    "stun",
    "handshake",
    "tcp",
  ];
  console.table(Object.fromEntries(kinds.map((kind) => [kind, row(kind)])));
  const total = (field) => sum([...hosts.keys()], (nth) => rate((it) => it.stats[nth][field]));
  return {
    cores: round(sum(cores, ([, it]) => it)),
    wire_cost: round(sum(kinds, (kind) => sent(everyone, kind, 1)) / VIEWERS / streamBytes),
    watcher_kbps: round(sum(kinds, (kind) => sent(watchers, kind, 1)) / watchers.length / 125),
    received: round(total("received") / VIEWERS / streamBytes),
    played_per_s: round(total("played") / VIEWERS),
    skipped_per_s: round(total("skipped") / VIEWERS),
    parents: round(sum(after.stats, (it) => it.parents) / VIEWERS),
  };
}

for (const name of process.argv.length > 2 ? process.argv.slice(2) : Object.keys(SYSTEMS)) {
  const network = new Network();
  try {
    console.log(JSON.stringify({ name, ...(await measure(await SYSTEMS[name](), network)) }));
  } finally {
    await network.close();
  }
}
