// A paid match on `swarmcast serve`, with a standby, two trackers and nginx. A browser rewinds it, before and after
// the first server is lost with its disk. An app with no UDP watches throughout, on leases from a tracker.
// After the end, a browser and an HLS player get the whole replay: from the standby, again once that has been
// restarted, and at last from the first server alone, which came back empty.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { readFileSync, rmSync, writeFileSync } from "node:fs";
import { json, text } from "node:stream/consumers";

process.env.LIMIT_S ??= "420";
const { FPS, SCRATCH, SWARMCAST, WEB, finish, sleep } = await import("./rig.mjs");
process.env.SWARMCAST = SWARMCAST;
const { DIST, start } = await import(`${WEB}/test/rig/broadcast.js`);
const { clipPath, playClip, splitFrames } = await import(`${WEB}/test/rig/clip.js`);
const { Nginx } = await import(`${WEB}/test/rig/nginx.js`);
const { download, eventually } = await import(`${WEB}/test/rig/polling.js`);
const { act, expectFrom, playOn, visit } = await import(`${WEB}/test/rig/rewind.js`);
const { Stage } = await import(`${WEB}/test/rig/stage.js`);

const frames = splitFrames(readFileSync(clipPath(240, 2, 900)));
const stage = new Stage({ after: () => {} });
const hosts = [];
while (hosts.length < 6) hosts.push(await stage.host());
const [, , edge, television, ...trackers] = hosts;
const nameOf = (host) => `${host.ip}:7350`;
const dataOf = (nth) => `${SCRATCH}/server-${nth}`;

async function serve(nth) {
  const flags = `serve --data ${dataOf(nth)} --page ${DIST} --cap 60Mbit --rewind 1h --hls --api-token ${"5".repeat(32)}
    --edge http://${edge.ip}:8080 --edge-budget 100Mbit ${trackers.map((it) => `--tracker ${nameOf(it)}`).join(" ")}
    ${["--standby", "--standby-for"][nth]} ${nameOf(hosts[1 - nth])}`;
  return start(hosts[nth], flags.split(/\s+/));
}

async function kill(server) {
  server.kill("SIGKILL");
  await once(server, "exit");
}

function stream(nth, ...words) {
  const args = ["stream", ...words, "--data", dataOf(nth), "--json"];
  return json(hosts[nth].spawn(SWARMCAST, args, { stdio: ["ignore", "pipe", "inherit"] }).stdout);
}

/** Runs in a page. It pauses, since a busy machine drops the first frames that are played. */
async function frameAtStart() {
  const { player } = document.querySelector("swarmcast-player");
  await window.when(() => player.timeline);
  player.media.pause();
  await window.when(() => player.state === "paused");
  player.seek(0);
  await window.when(() => player.state === "seeking");
  await window.when(() => player.state === "paused");
  return window.readFrame();
}

const isOver = async (nth) =>
  `${await download(television, `http://${nameOf(hosts[nth])}/derby/status`)}`.includes('"over"');

const servers = [await serve(0), await serve(1)];
await eventually(() => servers.every(({ log }) => log.some((line) => line.startsWith("Ready"))));
const derby = await stream(0, "add", "derby", "--tickets", "--competition", "league");
const tickets = [];
while (tickets.length < 9)
  tickets.push((await stream(0, "ticket", "--competition", "league")).ticket);
const nginx = await Nginx.start(edge, readFileSync(`${dataOf(0)}/edge-nginx.conf`, "utf8"));
const outputs = ["main", "standby"].map((it) => `[f=mpegts:onfail=ignore]${derby.publish[it]}`);
const encoding = "-v fatal -analyzeduration 1000000 -i - -map 0 -c copy -f tee -use_fifo 1";
const encoder = television.spawn("ffmpeg", [...encoding.split(" "), outputs.join("|")]);
playClip(frames, encoder.stdin, Date.now());
// A tracker that comes late has a backlog to be told of.
await sleep(9000);
for (const host of trackers) {
  const [key, link] = [`${SCRATCH}/${host.ip}`, readFileSync(`${dataOf(0)}/link`, "utf8").trim()];
  const args = ["tracker-key", "--data", dataOf(0), "--for", nameOf(host)];
  writeFileSync(key, execFileSync(SWARMCAST, args, { stdio: ["ignore", "pipe", "ignore"] }));
  await start(host, ["tracker", link, "--key", key, "--listen", nameOf(host)]);
}

const pageAt = (nth) => `http://${nameOf(hosts[nth])}/derby/#ticket=${tickets.pop()}`;
const page = await visit(stage, pageAt(0));
await playOn(page, "live", 5 * FPS);
const events = `${SCRATCH}/office.json`;
const watching = `watch ${derby.link}&ticket=${tickets.pop()} --output - --events ${events} --no-port-mapping`;
(await stage.host({ blocks_udp: true })).spawn(SWARMCAST, watching.split(" "), { stdio: "ignore" });
const played = () => readFileSync(events, "utf8").split('"event":"played"').length - 1;
await playOn(page, "live", 15 * FPS);
const firstFrame = await page.evaluate(frameAtStart);
assert(firstFrame < 5 * FPS, `the start was frame ${firstFrame}`);
await act(page, (it) => it.play(), "behind");
await act(page, (it) => it.goLive(), "live");

const before = played();
assert(before > 50, `the app played ${before} generations`);
const killed = Date.now() / 1000;
await kill(servers[0]);
rmSync(dataOf(0), { recursive: true });
await sleep(5000);
const newcomer = await visit(stage, pageAt(1));
await playOn(newcomer, "live", 5 * FPS);
assert(Math.abs((await newcomer.evaluate(frameAtStart)) - firstFrame) < 5);
await act(newcomer, (it) => it.play(), "behind");
const { after } = await act(newcomer, `(it) => it.seek(${killed - 4})`, "behind", 8 * FPS);
const steps = after.slice(1).map((it, nth) => it.frame - after[nth].frame);
console.log(`Across the takeover, old video stepped by ${Math.max(...steps)} frames at most.`);
assert(Math.min(...steps) >= 0 && Math.max(...steps) < 5 * FPS);
await newcomer.close();
console.log(`The app played ${before} generations before it, and ${played() - before} after.`);
assert(played() - before > 50);
assert(nginx.log().some((it) => it.path.includes("/edge/") && it.status === 200));

const lastFrame = (await playOn(page, "live")).at(-1).frame;
await stream(1, "end", "derby");
await page.getByText("Watch the replay").waitFor();
await page.close();

async function expectReplay(nth, when) {
  await eventually(() => isOver(nth));
  const late = await visit(stage, pageAt(nth));
  expectFrom({ after: await playOn(late, "replay") }, firstFrame);
  const end = await act(late, (it) => it.seek(it.timeline.end - 4), "replay");
  assert(end.after[0].frame > lastFrame - 5 * FPS, `${when}, the replay lacks its end`);
  await late.close();
  const args = `-v error -i ${derby.hls.split("?")[0]}?ticket=${tickets.pop()} -map 0:v -c copy -f framecrc -`;
  const player = television.spawn("ffmpeg", args.split(" "), {
    stdio: ["ignore", "pipe", "inherit"],
  });
  const count = (await text(player.stdout)).match(/^0,/gm)?.length;
  console.log(`${when}, HLS had ${count} frames of about ${lastFrame - firstFrame}.`);
  assert(count > lastFrame - firstFrame - 8 * FPS, `${when}, HLS lacks the replay`);
}

await expectReplay(1, "At the standby");
await kill(servers[1]);
servers[1] = await serve(1);
servers[0] = await serve(0);
await expectReplay(1, "After its restart");
await eventually(() => isOver(0));
await sleep(20_000);
await kill(servers[1]);
await expectReplay(0, "At the server that came back empty");
await stage.network.close();
finish(0, "they rewound, and the replay was whole at each server");
