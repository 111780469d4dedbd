// The rig for many machines: its judge, and a small run on two machines that are really this one.

import assert from "node:assert/strict";
import { execFileSync, spawnSync } from "node:child_process";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { test } from "node:test";
import { FrameReader, indexFrames } from "./machines/app.js";
import { judgeHost, summarise } from "./machines/judge.js";
import { countBytes } from "./machines/report.js";
import { framesUpTo } from "./machines/tab.js";
import { scratchFolder } from "./rig/broadcast.js";
import { loadClip } from "./rig/clip.js";
import { Processes, here } from "./rig/network.js";

const PLAN = { duration: 60_000, maxDelay: 8000, keyframeEvery: 2000 };
/** From one second of the clip to another, played two seconds behind. */
const played = (from, until) => ({
  kind: "played",
  ...{ at: 1000 * from + 2000, from: 25 * from, until: 25 * until, age: 2000 },
});
const seconds = (viewer) =>
  ["wanted", "beforePlay", "afterReturn", "midStream"].map((key) => viewer[key] / 25);
const timeline = (...changes) => ({ changes });

test("a viewer wants from the keyframe after it asks, until the last frame that falls due", () => {
  const [viewer] = judgeHost(timeline([1000, "start"]), [played(6, 20), played(23, 58)], PLAN);
  assert.deepEqual(seconds(viewer), [50, 4, 0, 3]);
  assert.deepEqual([viewer.firstPicture, viewer.join], [7, 7]);
  assert.equal(summarise([viewer]).served.toFixed(6), "0.860000");
});

test("a fault excuses only the frames that were not yet due, and those until the next keyframe", () => {
  const host = timeline([0, "start"], [20_000, "cut"], [31_000, "restore"]);
  const [viewer] = judgeHost(host, [played(0, 10), played(34, 58)], PLAN);
  assert.deepEqual(seconds(viewer).map(Math.round), [12 + 20, 0, 2, 2]);
});

test("one who never gets a picture waits for ever, unless stopped within ten seconds", () => {
  const host = timeline([0, "start"], [9000, "crash"], [20_000, "start"]);
  const viewers = judgeHost(host, [], PLAN);
  assert.deepEqual(
    viewers.map((it) => it.join),
    [undefined, Infinity],
  );
  assert.equal(summarise(viewers).served, 0);
});

test("a stall is time without frames after the first, while the viewer is connected", () => {
  const host = timeline([0, "start"], [22_000, "cut"], [31_000, "restore"]);
  const viewers = judgeHost(host, [played(0, 15), played(38, 58)], PLAN);
  assert.equal(summarise(viewers).stalled, 5 / 40);
});

test("the servers' bytes are set against what every page of every viewer was given", () => {
  const counters = [
    { machine: 0, site_bytes: 1, origin_bytes: 1 },
    { machine: 0, site_bytes: 10, origin_bytes: 20 },
    { machine: 1, site_bytes: 30, origin_bytes: 0 },
  ];
  const page = (...counts) => [
    { kind: "loaded" },
    ...counts.map((loadedBytes) => ({ kind: "stats", loadedBytes })),
  ];
  const viewers = [[...page(50, 100), ...page(), ...page(200)], page(300), []];
  assert.equal(countBytes(counters, viewers).servers_share, 0.1);
});

test("frames between two that were seen count only if the picture ran through them", () => {
  const last = { frame: 10, run: 1 };
  assert.deepEqual(framesUpTo({ frame: 13, run: 1 }, last), [11, 12, 13]);
  assert.deepEqual(framesUpTo({ frame: 13, run: 2 }, last), [13]);
  assert.deepEqual(framesUpTo({ frame: 60, run: 1 }, last), [60]);
  assert.deepEqual(framesUpTo(last, last), []);
});

test("a native viewer's frame with a wrong byte is not recognised", () => {
  const frames = loadClip(120).slice(0, 4);
  const [numbers, seen] = [indexFrames(Buffer.concat(frames)), []];
  frames[2][frames[2].length - 1] ^= 1;
  const reader = new FrameReader((digest) => seen.push(numbers.get(digest)));
  frames.forEach((frame) => reader.push(frame));
  reader.end();
  assert.deepEqual(seen, [0, 1, undefined, 3]);
});

const SCENARIO = `
  duration_s = 35
  stream.bitrate_kbps = 250
  origin = { cap_kbps = 3000, region = "near" }
  network = { loss = 0.02, regions = ["near", "far"], rtt_ms = [[30, 200], [200, 30]] }
  [[viewers]]
  name = "apps"
  count = 4
  join_s = [0, 3]
  upload_kbps = [1000, 3000]
  nat = "cone"
  per_address = 2
  [[viewers]]
  name = "tab"
  count = 1
  join_s = [3, 3]
  upload_kbps = [1000, 3000]
  transport = "webrtc"
  nat = "symmetric"
  ipv6 = 1
  [[viewers]]
  name = "starved"
  count = 1
  join_s = [3, 3]
  upload_kbps = [100, 100]
  download_kbps = [100, 100]
  [[viewers]]
  name = "frozen"
  count = 2
  join_s = [0, 0]
  upload_kbps = [1000, 3000]
  transport = "webrtc"
  [[faults]]
  kind = "pause"
  group = "frozen"
  during_s = [14, 14]
  share = 1
  back_after_s = [10, 10]
  [[faults]]
  kind = "crash"
  group = "apps"
  during_s = [12, 12]
  share = 0.25
  back_after_s = [2, 2]`;

test("two machines play a scenario, and a line that is too slow shows in the report", async (t) => {
  const processes = new Processes();
  processes.closeAfter(t);
  const [cwd, main] = [scratchFolder(processes), here("../machines/main.js")];
  const rig = (command) => {
    const ran = spawnSync(process.execPath, [main, ...command.split(" ")], { cwd });
    assert.equal(ran.status, 0, `${command}:\n${ran.stdout}${ran.stderr}`);
    return ran.stdout;
  };
  writeFileSync(`${cwd}/scenario.toml`, SCENARIO);
  writeFileSync(`${cwd}/machines.txt`, "127.0.0.1:7600 origin near\n127.0.0.2:7600\n");
  rig("prepare run --scenario scenario.toml --machines machines.txt");

  execFileSync("ip", ["link", "set", "lo", "up"]);
  const start = Date.now() / 1000 + 10;
  const run = (index) => {
    const command = `run run --machine ${index} --start ${start} --records records`.split(" ");
    const options = { cwd, stdio: ["ignore", "ignore", "inherit"] };
    return once(processes.spawn(process.execPath, [main, ...command], options), "exit");
  };
  await Promise.all([0, 1].map(run));
  // It fails if a promise was broken, as when a frozen tab wakes and shows what it had in hand.
  t.diagnostic(rig("report run --records records --json report.json").toString());

  const { real, forecast } = JSON.parse(readFileSync(`${cwd}/report.json`));
  assert.deepEqual([real.run.unfinished_machines, real.run.errors], [[], []]);
  assert.equal(real.asked, forecast.viewers.asked);
  assert(real.run.lost_between_machines < 0.5, "packets pass between the machines");
  assert(real.groups.apps.served > 0.8 && real.groups.tab.served > 0.5);
  assert(real.groups.starved.served < 0.5);
});
