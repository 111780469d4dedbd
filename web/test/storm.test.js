// Small storms, in the lab's own namespaces and as parts on separate machines. Neither needs a fast machine.

import assert from "node:assert/strict";
import { once } from "node:events";
import { cpSync, readFileSync } from "node:fs";
import { test } from "node:test";
import { DIST, scratchFolder } from "./rig/broadcast.js";
import { Host, Processes } from "./rig/network.js";
import { sh, startSoon, storm } from "./rig/storm.js";

const [BAD_INPUT, PROVES_NOTHING] = [2, 3];
const words = (text) => text.trim().split(/\s+/);

function begin(t) {
  const processes = new Processes();
  processes.closeAfter(t);
  return { processes, folder: scratchFolder(processes) };
}

/** What holds of any small storm, even if a busy machine has made it invalid. */
function expectSound({ status, output }, file, browsers) {
  assert([0, PROVES_NOTHING].includes(status) && !output.includes("error:"), output);
  const report = JSON.parse(readFileSync(file, "utf8"));
  assert.equal(status === 0, report.valid, output);
  assert.equal(report.browsers.arrived, browsers, output);
  assert(report.joined > 0.5 && report.join_s.p50 <= 8, output);
  assert(report.joins_per_s > 0 && report.joins_per_core_s > 0 && report.origin_cores > 0, output);
  assert(report.watchers.on_time > 0.5 && report.watchers.longest_still_s > 0, output);
  assert.deepEqual(Object.values(report.violations).filter(Boolean), [], output);
  // The watcher on HTTP alone draws 2 Mbit/s.
  assert(report.origin_peak > 2 / report.load.cap_mbit, output);
  return report;
}

test("a storm of first visits on a lossy path sees the origin killed", async (t) => {
  const { processes, folder } = begin(t);
  const options = words(`--rate 10 --duration 12 --cores 1 --page --kill origin --kill-at 12
    --loss 0.01 --round-trip-ms 100 --swarm-watchers 4 --http-watchers 1 --chromiums 1`);
  const file = `${folder}/report.json`;
  const run = await storm(processes, "run", options, "--player", DIST, "--report", file);
  t.diagnostic(run.output);
  const report = expectSound(run, file, 120);
  assert(report.takeovers >= 1, run.output);
  assert(report.browsers.followed_takeover > 60, run.output);
  // The page and the join take more than eight round trips.
  assert(report.join_s.p50 > 0.8, run.output);
  for (const kind of ["swarm", "http", "chromium"]) assert(report.watchers[kind].played > 0, kind);
});

/** Machines at 10.0.0.1 and on, joined by a switch. */
async function machines(processes, count) {
  const machine = async (ip) => {
    const holder = processes.spawn("unshare", ["--net", "--mount", "sh", "-c", "echo; exec cat"]);
    await once(holder.stdout, "data");
    return new Host(processes, ip, holder.pid);
  };
  const [hub, all] = [await machine("switch"), []];
  await sh(hub, "ip link add switch up type bridge");
  for (let nth = 1; nth <= count; nth++) {
    const host = await machine(`10.0.0.${nth}`);
    const peer = `peer name eth0 netns ${host.pid}`;
    await sh(hub, `ip link add port${nth} up master switch type veth ${peer}`);
    await sh(host, `ip link set lo up; ip link set eth0 up; ip address add ${host.ip}/24 dev eth0`);
    all.push(host);
  }
  return all;
}

test("parts on five machines make one storm, on a paid stream that loses its tracker", async (t) => {
  const { processes, folder } = begin(t);
  const hosts = await machines(processes, 5);
  const [origin, tracker, first, second, homes] = hosts;
  const ranges = new Map([
    [first, "10.64.0.0/12"],
    [second, "10.80.0.0/12"],
  ]);
  for (const host of hosts) {
    for (const [crowd, range] of ranges) {
      const route = host === crowd ? `local ${range} dev lo` : `${range} via ${crowd.ip}`;
      await sh(host, `ip route add ${route}`);
    }
  }
  const plan = `${folder}/plan`;
  const options = words(`--rate 21 --duration 9 --warm-up 6 --paid --kill tracker
    --swarm-watchers 2 --http-watchers 1 --origin ${origin.ip}:7350 --tracker ${tracker.ip}:7350`);
  const crowds = [...ranges.values()].flatMap((range) => ["--crowd", range]);
  const parts = words((await storm(homes, "plan", plan, options, crowds)).output);
  assert.deepEqual(parts, words("origin tracker-0 swarm-0 swarm-1 http-0 crowd-0 crowd-1"));

  const copyOn = (host) => `${folder}/${host.ip}`;
  hosts.forEach((host) => cpSync(plan, copyOn(host), { recursive: true }));
  const places = { origin, "tracker-0": tracker, "crowd-0": first, "crowd-1": second };
  const start = startSoon();
  const play = (part, host = places[part] ?? homes) =>
    storm(host, "part", copyOn(host), part, start);
  for (const { status, output } of await Promise.all(parts.map((part) => play(part)))) {
    assert.equal(status, 0, output);
  }

  const file = `${folder}/report.json`;
  const gather = () => storm(homes, "report", plan, "--report", file);
  assert.match((await gather()).output, /cannot read the record of origin/);
  hosts.forEach((it) => cpSync(`${copyOn(it)}/records`, `${plan}/records`, { recursive: true }));
  const gathered = await gather();
  t.diagnostic(gathered.output);
  const report = expectSound(gathered, file, 189);
  assert(report.servers["tracker-0"].peak > 0, gathered.output);
  assert(report.browsers.sockets_tried > report.browsers.sockets_opened, gathered.output);
});

test("a storm that is spread over a tunnel has browsers on HTTP alone, and cuts power twice", async (t) => {
  const { processes, folder } = begin(t);
  const hosts = await machines(processes, 3);
  const [plan, file] = [`${folder}/plan`, `${folder}/report.json`];
  const options = words(`--rate 20 --duration 10 --warm-up 10 --paid --http-share 0.3 --trackers 2
    --kill tracker,origin --power-loss --swarm-watchers 2 --http-watchers 1`);
  const parts = ["", "tracker-0,tracker-1", "crowd-0,tracker-2"];
  const layout = hosts.map((host, nth) => `--machine=${host.ip}:7600=${parts[nth]}`);
  assert.equal((await storm(hosts[0], "spread", plan, options, layout)).output, "");
  const start = startSoon();
  const play = (host, nth) => storm(host, "machine", plan, `${nth}`, start);
  for (const { status, output } of await Promise.all(hosts.map(play))) {
    assert.equal(status, 0, output);
  }
  const gathered = await storm(hosts[0], "report", plan, "--report", file);
  t.diagnostic(gathered.output);
  const report = expectSound(gathered, file, 200);
  assert(report.takeovers >= 1, gathered.output);
  assert(report.browsers.joined_by_lease > report.browsers.on_http_alone / 2, gathered.output);
  assert(
    report.machines.every((it) => it.sent > 0 && it.received > 0),
    gathered.output,
  );
});

test("a storm that cannot be run is refused in a line", async (t) => {
  const { processes, folder } = begin(t);
  const refusals = [
    ["run --cores 5000", /leave none of \d+ for the crowd/],
    ["run --loss 5", /--loss is a share/],
    ["run --kill tracker --trackers 0", /no tracker to kill/],
    [`plan ${folder}/a --origin 10.0.0.1:1 --crowd 10.1.0.0/24`, /too small for 10000 browsers/],
    [`spread ${folder}/a --machine 10.0.0.1:1=tracker-0`, /no part named tracker-0/],
    [`part ${folder} origin --start 0`, /is not a folder from `storm plan`/],
  ];
  for (const [options, reason] of refusals) {
    const { status, output } = await storm(processes, words(options));
    assert.match(output, reason);
    assert.equal(status, BAD_INPUT);
  }
});
