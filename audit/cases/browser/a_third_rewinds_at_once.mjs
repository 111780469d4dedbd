// A third of a paid stream's viewers seek at the same moment, again and again, each to old video that
// nobody else wants. They ask for more than the cap and the edge's budget can spare. Live viewers, of
// whom two have only the edge, must lose nothing, and the cap and the budget must hold.
// The control is the 15 s before the first seek. CAP and BUDGET, in bit/s, choose which of the two is short.

import { readFileSync } from "node:fs";
import { SWARMCAST, WEB, finish, sleep } from "./rig.mjs";

process.env.SWARMCAST = SWARMCAST;
const { Stage } = await import(`${WEB}/test/rig/stage.js`);
const { read } = await import(`${WEB}/test/rig/browser.js`);
const { clipPath, splitFrames } = await import(`${WEB}/test/rig/clip.js`);
const { download, eventually } = await import(`${WEB}/test/rig/polling.js`);
const { paidBroadcast, playOn, visit } = await import(`${WEB}/test/rig/rewind.js`);

const [CAP, BUDGET] = [Number(process.env.CAP ?? 14e6), Number(process.env.BUDGET ?? 30e6)];
/** So thin that the swarm needs the origin's help. */
const HOME = { kbps: 1400 };
const [SEEKERS, APPS, OFFICES] = [5, 8, 2];
const [ROUNDS, ROUND_MS] = [4, 10_000];

const stage = new Stage({ after: () => {} });
const clip = clipPath(240, 2, 900);
const flags = ["--repackage", "--cap", `${CAP / 1e6}Mbit`, "--edge-budget", `${BUDGET / 1e6}Mbit`];
const frames = splitFrames(readFileSync(clip));
const { origin, nginx, ticket, address } = await paidBroadcast(stage, { pastS: 1800, pastClip: clip, frames, flags });

/** An app, and a function that counts what it has played and skipped. */
async function watch(link, nth) {
  const events = `${origin.data}/viewer-${nth}.json`;
  const args = ["watch", `${origin.link}&ticket=${ticket()}`, "--output", "-", "--events", events, "--no-port-mapping"];
  (await stage.host(link)).spawn(SWARMCAST, args, { stdio: "ignore" });
  await sleep(500);
  return () => {
    const lines = readFileSync(events, { encoding: "utf8", flag: "a+" }).split("\n");
    const count = (event) => lines.filter((it) => it.includes(`"event":"${event}"`)).length;
    return { played: count("played"), skipped: count("skipped") };
  };
}

const apps = [];
for (let nth = 0; nth < APPS + OFFICES; nth++) {
  apps.push(await watch(nth < APPS ? HOME : { blocks_udp: true }, nth));
}
const pages = await Promise.all(Array.from({ length: SEEKERS }, () => visit(stage, address(), HOME)));
await Promise.all(pages.map((page) => playOn(page, "live", 50)));
await eventually(() => apps.every((count) => count().played > 20));

const total = (name) => apps.reduce((sum, count) => sum + count()[name], 0);
const forwarded = async () => (await Promise.all(pages.map(read))).reduce((sum, it) => sum + it.forwarded, 0);
const settled = total("skipped");
await sleep(15_000);
if (total("skipped") > settled) finish(2, "live viewers skipped before anyone had sought");

const before = { played: total("played"), forwarded: await forwarded(), at: Date.now() };
const waits = [];
for (let round = 0; round < ROUNDS; round++) {
  const seek = async ([offset, ms]) => {
    const [{ player }, began] = [document.querySelector("swarmcast-player"), Date.now()];
    player.seek(player.timeline.start + offset);
    await new Promise((resolve) => setTimeout(resolve, ms));
    return (window.shown.find((it) => it.at > began && it.state === "behind")?.at ?? Infinity) - began;
  };
  waits.push(...(await Promise.all(pages.map((page, nth) => page.evaluate(seek, [300 * nth + 60 * round, ROUND_MS])))));
}
const shown = await Promise.all(pages.map((page) => page.evaluate(() => window.shown.filter((it) => it.state === "behind").length)));
const given = (await forwarded()) - before.forwarded;
// What was on its way when they stopped has had its time too.
await sleep(8000);

const log = nginx.log();
const inWindow = (first) => log.reduce((sum, { at, bytes }) => sum + (at >= first.at && at <= first.at + 10 ? bytes : 0), 0);
const ofBudget = (8 * Math.max(...log.map(inWindow))) / (10 * BUDGET);
const ofCap = (8 * (await origin.host.traffic()).peak) / CAP;
const metrics = `${await download(origin.host, "http://127.0.0.1:7390/metrics")}`;
const refusals = Number(/^\w*rewind_refusals_total (\S+)/m.exec(metrics)?.[1]);
const liveRefusals = log.filter((it) => it.at > before.at / 1000 && it.status === 429 && it.path.includes("/edge/")).length;
const [played, skipped] = [total("played") - before.played, total("skipped") - settled];
const percent = (share) => `${Math.round(100 * share)}%`;
console.log(`Seeks took ${waits.sort((a, b) => a - b)} ms, and ${refusals} leases were refused.`);
console.log(`Seekers showed ${shown.map((it) => percent(it / (0.025 * ROUNDS * ROUND_MS)))} of their frames, and forwarded ${(given / 1e6).toFixed(1)} MB of live video.`);
await stage.network.close();
const words = `live viewers played ${played} generations, skipped ${skipped} and were refused ${liveRefusals} objects; the peaks were ${percent(ofCap)} of the cap and ${percent(ofBudget)} of the budget`;
if (skipped > 0 || ofCap > 1 || ofBudget > 1) finish(1, words);
if (given === 0) finish(1, `those who had rewound forwarded nothing, and ${words}`);
if (!shown.every((it) => it > 0.15 * 0.025 * ROUNDS * ROUND_MS)) finish(1, `somebody saw hardly any old video, and ${words}`);
if (ofBudget < 0.5 && ofCap < 0.6 && shown.some((it) => it < 0.75 * 0.025 * ROUNDS * ROUND_MS)) finish(1, `seekers went short with the cap and the budget to spare, and ${words}`);
finish(0, words);
