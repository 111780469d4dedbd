// `make first-picture`: the steps from opening a page with an empty cache to its first picture, in ms.
// `node first-picture.js [SYSTEM...]`, with $ROUND_TRIP_MS to every server, $LOSS, $KBPS and $VISITS.
// With $TRACE it tells of each visit.

import { once } from "node:events";
import { cpSync, readFileSync, writeFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { DIST, Origin, SWARMCAST, scratchFolder, startSite } from "../test/rig/broadcast.js";
import { launch } from "../test/rig/browser.js";
import { loadClip } from "../test/rig/clip.js";
import { Network } from "../test/rig/network.js";
import { Nginx } from "../test/rig/nginx.js";

const { ROUND_TRIP_MS = 100, LOSS = 0, KBPS = 2000, VISITS = 9 } = process.env;
const LINK = { delay_ms: ROUND_TRIP_MS / 4, loss: Number(LOSS) };
const JOIN_STEPS = ["admitted", "connected", "subscribed", "receiving", "playing"];
/** The picture is watched for this long, to see that it keeps moving. */
const MOTION_MS = 3000;

const capOf = (streams) => ["--cap", `${streams * Math.max(KBPS, 2000)}kbit`];

/** A site's own page, with its own element. */
function buildLibraryPage(network) {
  const folder = scratchFolder(network);
  cpSync(DIST, folder, { recursive: true });
  writeFileSync(
    `${folder}/index.html`,
    `<!doctype html><video muted autoplay></video><script src="swarmcast.js"></script><script>
       window.player = new Swarmcast();
       player.attachMedia(document.querySelector("video"));
       player.loadSource(location.hash.slice(1));
     </script>`,
  );
  return folder;
}

async function startWithEdge(host, frames, ...more) {
  const edge = await host.network.addHost(LINK);
  const flags = ["--edge", `http://${edge.ip}:8080`, "--edge-budget", "500Mbit"];
  const origin = await Origin.start(host, frames, [...flags, ...capOf(4), ...more]);
  await Nginx.start(edge, readFileSync(`${origin.data}/edge-nginx.conf`, "utf8"));
  return origin;
}

async function startPaid(host, frames) {
  const origin = await startWithEdge(host, frames, "--require-tickets");
  return { link: `${origin.link}&${/ticket=\S+/.exec(origin.run("ticket"))}` };
}

const swarmcast = (startOrigin) => ({ buildPage: () => DIST, startOrigin });
const SYSTEMS = {
  edge: () => ({ ...swarmcast(startWithEdge), hasEdge: true }),
  cmaf: () => ({ ...swarmcast((...it) => startWithEdge(...it, "--repackage")), hasEdge: true }),
  paid: () => ({ ...swarmcast(startPaid), hasEdge: true }),
  library: () => ({ ...SYSTEMS.edge(), buildPage: buildLibraryPage }),
  watch: () => ({ ...SYSTEMS.edge(), isNative: true }),
  // So small an origin leaves a newcomer to the viewer who is there already.
  swarm: () => swarmcast((host, frames) => Origin.start(host, frames, capOf(2))),
  // With so many parents, a newcomer need not prove that it is fed before it plays.
  mesh: () => ({
    ...swarmcast((host, frames) => Origin.start(host, frames, capOf(3))),
    regulars: 7,
  }),
  origin: () => swarmcast((host, frames) => Origin.start(host, frames, capOf(50))),
  "p2p-media-loader": () => import("./rival/index.js"),
};

/** In the page: notes when a link opens, when the core is ready, and when each frame is shown. */
function watchSteps() {
  const [steps, frames] = [(window.steps = {}), (window.shownAt = [])];
  window.verifiedAt = [];
  const note = (name) => (steps[name] ??= performance.now());
  window.RTCPeerConnection = class extends RTCPeerConnection {
    constructor(...details) {
      super(...details);
      this.addEventListener("signalingstatechange", () => {
        if (this.remoteDescription?.type === "answer") note("first answer");
      });
      this.addEventListener("connectionstatechange", () => {
        if (this.connectionState === "connected") note("first link");
      });
    }
  };
  window.Worker = class extends Worker {
    constructor(...details) {
      super(...details);
      this.addEventListener("message", ({ data: [, calls] }) => {
        for (const [method] of calls) {
          if (method === "play") note("first verified") && verifiedAt.push(performance.now());
        }
      });
    }
    postMessage(message, ...rest) {
      // The one message that is no list tells a waiting worker where its code is.
      if (message[1].some?.(([, event]) => event === "onBytes")) note("first bytes");
      super.postMessage(message, ...rest);
    }
  };
  const { instantiateStreaming, compileStreaming } = WebAssembly;
  for (const [name, usual] of Object.entries({ instantiateStreaming, compileStreaming })) {
    WebAssembly[name] = (...details) => usual(...details).finally(() => note("core compiled"));
  }
  const { appendBuffer } = SourceBuffer.prototype;
  SourceBuffer.prototype.appendBuffer = function (bytes) {
    note("first append");
    appendBuffer.call(this, bytes);
  };
  const finder = setInterval(() => {
    const root = document.querySelector("swarmcast-player")?.shadowRoot ?? document;
    const video = root.querySelector("video");
    if (!video) return;
    clearInterval(finder);
    note("script runs");
    const look = () => frames.push(performance.now()) && video.requestVideoFrameCallback(look);
    video.requestVideoFrameCallback(look);
  }, 5);
}

async function visit(browser, url) {
  const profile = await browser.newContext();
  await profile.addInitScript(watchSteps);
  const page = await profile.newPage();
  await sleep(200 + 1000 * Math.random());
  await page.goto(url, { waitUntil: "commit" });
  const patience = { polling: 200, timeout: 15_000 };
  await page.waitForFunction("shownAt.length > 0", null, patience).catch(() => {});
  await sleep(MOTION_MS);
  const { join, trace, ...times } = await page.evaluate(() => {
    const { join, delay } =
      (document.querySelector("swarmcast-player") ?? window.player)?.stats ?? {};
    const gaps = [...shownAt.slice(1), performance.now()].map((at, nth) => at - shownAt[nth]);
    const page = performance.getEntriesByType("navigation")[0].responseEnd;
    const afterwards = { "longest still": Math.max(...gaps), behind: 1000 * delay };
    const files = performance
      .getEntriesByType("resource")
      .filter((it) => /swarmcast|edge|signal/.test(it.name));
    const nameOf = ({ name }) =>
      name.includes("/edge/") ? "first object" : name.split("/").at(-1);
    files.forEach((it) => (steps[nameOf(it)] ??= it.responseEnd));
    const span = (from, to) => `${Math.round(from)}-${Math.round(to)}`;
    const trace = [
      ...files.map(
        (it) =>
          `${it.name.match(/[\w.]+$|\d+(?=-\w+\.bin)/)} ${span(it.startTime, it.responseEnd)}`,
      ),
      `verified ${verifiedAt.slice(0, 24).map(Math.round).join(" ")}`,
      ...gaps.flatMap((ms, nth) =>
        ms > 200 ? `STILL ${span(shownAt[nth], shownAt[nth] + ms)}` : [],
      ),
    ];
    return { page, ...steps, picture: shownAt[0], join, trace, ...afterwards };
  });
  if (process.env.TRACE) {
    const steps = Object.entries(times).map(([step, ms]) => `${step} ${Math.round(ms)}`);
    console.error([...steps, ...trace].join(", "));
  }
  await profile.close();
  return { ...Object.fromEntries(JOIN_STEPS.map((step, nth) => [step, join?.[nth]])), ...times };
}

/** Runs `swarmcast watch` until it has put out some video. */
async function watch(host, link) {
  await sleep(200 + 1000 * Math.random());
  const began = performance.now();
  const child = host.spawn(SWARMCAST, ["watch", link, "--output", "-", "--no-port-mapping"]);
  await once(child.stdout.resume(), "data");
  const output = performance.now() - began;
  await sleep(MOTION_MS);
  child.kill();
  return { output };
}

async function measure({ buildPage, startOrigin, hasEdge, isNative, regulars = 1 }, network) {
  const site = await startSite(await network.addHost(LINK), await buildPage(network));
  const seat = async (link) =>
    launch(await network.addHost({ ...link, filters: true }), [
      `--unsafely-treat-insecure-origin-as-secure=${site.url}`,
    ]);
  const [visitor, seats] = [await seat(LINK), []];
  while (seats.length < regulars) seats.push(await seat({ ...LINK, loss: 0, blocks_udp: hasEdge }));
  // A segment must begin with a keyframe, so every system gets one each second.
  const { link } = await startOrigin(await network.addHost(LINK), loadClip(120, 1, Number(KBPS)));
  await sleep(7000);
  // These are there already, to be parents or to keep the edge's cache warm.
  for (const regular of seats) await (await regular.newPage()).goto(`${site.url}/#${link}`);
  await sleep(8000);
  const visits = [];
  const home = isNative && (await network.addHost({ ...LINK, filters: true }));
  while (visits.length < VISITS) {
    visits.push(await (home ? watch(home, link) : visit(visitor, `${site.url}/#${link}`)));
  }
  const spread = (step) => {
    const times = visits.map((it) => Math.round(it[step] ?? Infinity)).sort((a, b) => a - b);
    return [step, [times[times.length >> 1], times[0], times.at(-1)]];
  };
  const steps = [...new Set(visits.flatMap(Object.keys))].map(spread);
  return steps.filter(([, [median]]) => median < Infinity).sort((a, b) => a[1][0] - b[1][0]);
}

for (const name of process.argv.length > 2 ? process.argv.slice(2) : Object.keys(SYSTEMS)) {
  const network = new Network();
  try {
    const steps = await measure(await SYSTEMS[name](), network);
    const told = steps.map(
      ([step, [median, least, most]]) => `${step} ${median} (${least}-${most})`,
    );
    console.log(`${name}, ${ROUND_TRIP_MS} ms, loss ${LOSS}: ${told.join(", ")}`);
  } finally {
    await network.close();
  }
}
