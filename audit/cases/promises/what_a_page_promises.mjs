// Tries the promises about pages that check_promises cannot: P88, P91, P102, P105 and P106. It shows no known bug.
// Every connection, worker and timer that the page makes is counted. Control: while it plays, some of each are open.
import { spawn } from "node:child_process";
import { ELEMENT, IP, LIBRARY, Origin, SCRATCH, SWARMCAST, chromium, clip, finish, framesOf, play, sh, site, sleep, until } from "../browser/rig.mjs";

/** Runs in a page. `stillOpen()` lists what it has made and not closed. */
function keepCount() {
  const made = new Map();
  const count = (name, closer, isOpen = () => true) => {
    const Real = window[name];
    window[name] = class extends Real {
      constructor(...args) { super(...args); made.set(this, () => isOpen(this) && name); }
      [closer](...args) { made.delete(this); return super[closer](...args); }
    };
  };
  count("Worker", "terminate");
  count("RTCPeerConnection", "close");
  count("WebSocket", "close", (it) => it.readyState < 2);
  for (const kind of ["Timeout", "Interval"]) {
    const [set, clear] = [window[`set${kind}`], window[`clear${kind}`]];
    window[`set${kind}`] = (action, ...rest) => {
      const id = set((...args) => (kind === "Timeout" && made.delete(id), action(...args)), ...rest);
      return made.set(id, () => `${kind} ${`${action}`.slice(0, 60)}`) && id;
    };
    window[`clear${kind}`] = (id) => (made.delete(id), clear(id));
  }
  window.stillOpen = () => [...made.values()].map((name) => name()).filter(Boolean);
}

const frames = framesOf(clip());
const [free, paid] = [await Origin.start(["--cap", "4Mbit"], frames), await Origin.start(["--require-tickets"], frames)];
const ticketed = (valid) => sh(`${SWARMCAST} ticket --data ${paid.data} --valid ${valid}`).trim();
const packager = spawn("ffmpeg", `-v error -analyzeduration 200k -f mpegts -i - -c copy -f hls -hls_time 2 -hls_flags temp_file ${SCRATCH}/live.m3u8`.split(" "));
play(frames, { began: free.began, input: packager.stdin });
const pages = {};
const [url, browser, requests, faults] = [site(pages), await chromium(), [], []];
async function visit(html) {
  const name = `/${Object.keys(pages).length}.html`;
  pages[name] = html;
  const page = await browser.open(url + name, keepCount);
  page.on("request", (it) => requests.push(it.url()));
  return page;
}
function judge(promise, isKept, evidence) {
  console.log(`${isKept ? "kept  " : "BROKEN"} ${promise} ${evidence}`);
  if (!isKept) faults.push(promise);
}
const stillOpen = (page) => page.evaluate(() => stillOpen());
const hasPeers = async (page) => (await stillOpen(page)).includes("RTCPeerConnection");

// Consent and `destroy()`, among three pages that share.
const sharers = [await visit(LIBRARY(free.link)), await visit(LIBRARY(free.link)), await visit(ELEMENT(free.link, "muted"))];
for (const page of sharers) await page.live();
const [first, second, element] = sharers;
await until(async () => (await hasPeers(first)) && (await stillOpen(first)).includes("Worker"), 30);
judge("P106", (await first.evaluate(() => player.exportDiagnostics().entries.length)) === 0, "nothing is recorded by default");
const stored = await element.evaluate(async () => [document.cookie, localStorage.length, sessionStorage.length, (await indexedDB.databases()).length]);
judge("P91", stored.every((it) => !it), `cookies and stored items: ${JSON.stringify(stored)}`);
await first.evaluate(() => (player.peers = "none"));
await sleep(1000);
let hadPeers = false;
for (let nth = 0; nth < 40; nth++, await sleep(200)) hadPeers ||= await hasPeers(first);
judge("P88", !hadPeers, "no peer connection was open from a second after consent was withdrawn");
await first.evaluate(() => (player.peers = "share"));
await first.live();
await first.evaluate(() => player.destroy());
await second.evaluate(() => (player.detachMedia(), player.destroy()));
await element.evaluate(() => document.querySelector("swarmcast-player").remove());
await sleep(2000);
for (const page of sharers) judge("P102", !(await stillOpen(page)).length && !page.workers().length, `2 s after the end of a viewing, still open: [${await stillOpen(page)}]`);
await first.evaluate(async (link) => {
  for (const ms of [0, 1, 5, 20, 50, 100, 200, 400, 800, 1500]) {
    const player = new Swarmcast();
    player.attachMedia(document.querySelector("video"));
    player.loadSource(link);
    if (ms) await new Promise((resolve) => setTimeout(resolve, ms));
    player.destroy();
  }
}, free.link);
await sleep(2000);
judge("P102", !(await stillOpen(first)).length && !first.workers().length && !first.errors.length, `after ten that were destroyed as they started, still open: [${await stillOpen(first)}] ${first.errors}`);
await Promise.all(sharers.map((it) => it.close()));

// Tickets, beside a fallback and in diagnostics.
const good = ticketed("1h");
const ticket = good.split("ticket=")[1];
const links = { missing: paid.link, forged: good.replace(ticket.slice(-20, -10), "A".repeat(10)), garbled: good.slice(0, -30), expiring: ticketed("15s"), good };
const buyers = {};
for (const [name, link] of Object.entries(links)) buyers[name] = await visit(ELEMENT(link, 'muted diagnostics="trace" fallback="/live.m3u8" hls-js="/hls.min.js"'));
await buyers.good.live();
const fellBack = new Set();
async function watchBuyers(seconds) {
  for (const began = Date.now(); Date.now() - began < 1000 * seconds; await sleep(500)) {
    for (const [name, page] of Object.entries(buyers)) if (await page.evaluate(() => document.querySelector("swarmcast-player").showsFallback)) fellBack.add(name);
  }
}
await watchBuyers(30);
paid.process.kill("SIGKILL");
await watchBuyers(30);
judge("P105", `${[...fellBack]}` === "good", `of ${Object.keys(links)}, the fallback played for: ${[...fellBack]}`);
for (const [name, page] of Object.entries(buyers)) {
  const report = await page.evaluate(() => parts().player.exportDiagnostics());
  const secrets = links[name].match(/[\w-]{30,}/g).filter((it) => JSON.stringify(report).includes(it.slice(0, 24)));
  judge("P106", !secrets.length && report.entries.length <= 5000, `${name}: ${report.entries.length} entries hold ${secrets.length} parts of its link`);
}
const elsewhere = requests.filter((it) => it.startsWith("http") && new URL(it).hostname !== IP);
judge("P91", !elsewhere.length, `${elsewhere.length} of ${requests.length} requests went to a third party`);
finish(faults.length ? 1 : 0, faults.length ? `broken: ${faults}` : "all were kept");
