// One machine's part in a run. It needs nothing from the others but their packets, so any can fail.

import { readFileSync } from "node:fs";
import { cpus } from "node:os";
import { setTimeout as sleep } from "node:timers/promises";
import { Processes } from "../rig/network.js";
import { App, indexFrames } from "./app.js";
import { Backbone } from "./backbone.js";
import { Folder, SITE } from "./folder.js";
import { Plays, Record } from "./record.js";
import { Edge, Origin, startCdn, startSite } from "./servers.js";
import { Tab } from "./tab.js";

const PROGRAMS = { origin: Origin, standby: Origin, edge: Edge, tab: Tab, app: App };
const SET_UP_AT_ONCE = 4;

export default async function run(path, flags) {
  const [folder, index, processes] = [new Folder(path), Number(flags.machine), new Processes()];
  const record = new Record(flags.records, index, Math.round(1000 * flags.start));
  const machine = {
    folder,
    record,
    frameNumbers: indexFrames(readFileSync(folder.path("clip.ts"))),
  };
  const until = (at) => sleep(Math.max(0, at - record.now()));
  try {
    const tunnelFlags = ["--machine", index, "--start", record.start];
    if (flags["real-network"]) tunnelFlags.push("--real-network");
    const backbone = await Backbone.start(processes, folder, tunnelFlags, (counters) =>
      record.write("machine", { machine: index, ...counters, ...processorTimes() }),
    );
    const site = await backbone.addServer(SITE);
    await startSite(site, folder);
    if (folder.plan.hls) startCdn(site, machine);
    const waiting = folder.plan.hosts.filter((host) => host.machine === index);
    const ready = [];
    const setUpSome = async () => {
      while (waiting.length > 0) ready.push(await setUp(waiting.shift(), backbone, machine));
    };
    await Promise.all(Array.from({ length: SET_UP_AT_ONCE }, setUpSome));
    record.write("ready", { machine: index });
    console.log(`${ready.length} hosts are ready, ${-record.now() / 1000} s before the start.`);

    for (const seat of ready) {
      const fail = ({ message }) => record.write("error", { host: seat.host.id, message });
      applyChanges(seat, until, record).catch(fail);
      followCrossTraffic(seat, until).catch(fail);
    }
    await until(folder.plan.duration);
    for (const { plays, program } of ready) {
      plays.flush();
      program.resume?.();
      program.finish?.();
    }
    record.write("finished", { machine: index });
  } finally {
    await processes.close();
  }
}

async function setUp(host, backbone, machine) {
  const computer = await (host.group ? backbone.addHome(host) : backbone.addServer(host));
  const { hls, maxDelay } = machine.folder.plan;
  // An HLS player chooses its own delay.
  const plays = new Plays(machine.record, host.id, hls ? Infinity : maxDelay);
  const program = await PROGRAMS[host.role].create(computer, host, machine, plays);
  return { host, computer, plays, program };
}

/** Cuts are the tunnel's to make. */
async function applyChanges({ host, plays, program }, until, record) {
  for (const [at, change] of host.changes) {
    await until(at);
    plays.flush();
    record.write("change", { host: host.id, change, planned: at });
    await program[change]?.();
  }
}

async function followCrossTraffic({ host, computer }, until) {
  for (const [at, kbps] of host.uplinkKbps?.slice(1) ?? []) {
    await until(at);
    await computer.setUplink(kbps);
  }
}

function processorTimes() {
  const total = (of) => cpus().reduce((sum, { times }) => sum + of(times), 0);
  return { idle: total(({ idle }) => idle), cores: cpus().length };
}
