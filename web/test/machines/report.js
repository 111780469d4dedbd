// Judges the machines' records, and puts the simulator's forecast beside each figure.

import { spawnSync } from "node:child_process";
import { existsSync, readFileSync, readdirSync, writeFileSync } from "node:fs";
import { gzipSync } from "node:zlib";
import { Folder, LAB } from "./folder.js";
import { judgeHost, percentiles, sum, summarise } from "./judge.js";

const FIGURES = `served unserved.before_first_play unserved.after_return unserved.mid_stream
  join_s.p50 join_s.p99 first_picture_s.p50 first_picture_s.p99 first_picture_returning_s.p50
  page_load_s.p50 delay_s.p50 delay_s.max origin_peak`.split(/\s+/);
const HLS_FIGURES = `bytes.servers_share bytes.players_mb bytes.site_and_cdn_mb bytes.origin_mb
  first_picture_s.p50 first_picture_s.p99 stalled delay_s.p50 origin_peak`.split(/\s+/);
/** What a first visit downloads before its first picture. */
const PAGE_FILES = ["index.html", "swarmcast.js", "swarmcast-ts.js", "swarmcast.wasm"];
const GROUP_FIGURES = ["served", "join_s.p50", "join_s.p99", "first_picture_s.p50"];

export default function report(path, { records, json }) {
  const folder = new Folder(path);
  const real = judge(folder.plan, readRecords(records));
  // The simulator has no HLS player.
  const forecast = folder.plan.hls ? undefined : simulate(folder);
  const groups = Object.keys(real.groups).filter((_, __, all) => all.length > 1);
  const keys = groups.flatMap((name) => GROUP_FIGURES.map((key) => `groups.${name}.${key}`));
  const cell = (value) => (value === undefined ? "" : (value ?? Infinity).toFixed(4)).padStart(10);
  const figure = (report, key) => key.split(".").reduce((it, part) => it?.[part], report);
  console.log(`${"".padEnd(44)}      real  forecast`);
  for (const key of folder.plan.hls ? HLS_FIGURES : [...FIGURES, ...keys]) {
    console.log(key.padEnd(44) + cell(figure(real, key)) + cell(figure(forecast, key)));
  }
  console.log({ violations: real.violations, run: real.run });
  if (json) writeFileSync(json, `${JSON.stringify({ real, forecast }, undefined, 2)}\n`);
  process.exitCode = Object.values(real.violations).some(Boolean) ? 1 : 0;
}

/** A machine that was killed may have left half a line. */
export function readRecords(folder) {
  const names = readdirSync(folder, { recursive: true }).filter((name) => name.endsWith(".jsonl"));
  const linesOf = (name) => readFileSync(`${folder}/${name}`, "utf8").split("\n").slice(0, -1);
  return names.flatMap(linesOf).map((line) => JSON.parse(line));
}

function groupBy(items, key) {
  const groups = {};
  for (const item of items) (groups[key(item)] ??= []).push(item);
  return groups;
}

export function judge(plan, lines) {
  const [byHost, byKind] = [groupBy(lines, (it) => it.host), groupBy(lines, (it) => it.kind)];
  const hosts = plan.hosts.filter(({ group }) => group);
  const viewers = hosts.flatMap((host) => judgeHost(host, byHost[host.id] ?? [], plan));
  const groups = Object.entries(groupBy(viewers, ({ host }) => host.group));
  const peak = Math.max(...byKind.machine.map((it) => it.origin_peak)) / (125 * plan.capKbps);
  return {
    ...summarise(viewers),
    origin_peak: peak,
    bytes:
      plan.hls &&
      countBytes(
        byKind.machine,
        hosts.map(({ id }) => byHost[id] ?? []),
      ),
    groups: Object.fromEntries(groups.map(([name, some]) => [name, summarise(some)])),
    violations: {
      too_late: byKind.late?.length ?? 0,
      out_of_order: byKind.backwards?.length ?? 0,
      over_cap: Number(peak > 1),
    },
    run: describeRun(plan, byKind),
  };
}

/** The IP bytes that the servers sent, beside the bytes of video that the players were given. */
export function countBytes(counters, linesByHost) {
  const last = Object.values(groupBy(counters, (it) => it.machine)).map((it) => it.at(-1));
  const [site, origin] = ["site_bytes", "origin_bytes"].map((key) => sum(last, (it) => it[key]));
  const loadedBy = (lines) => {
    // Each page counts from zero.
    const visits = [];
    for (const { kind, loadedBytes } of lines) {
      if (kind === "loaded") visits.push(0);
      else if (kind === "stats") visits[visits.length - 1] = loadedBytes;
    }
    return sum(visits, (bytes) => bytes);
  };
  const players = sum(linesByHost, loadedBy);
  return {
    servers_share: (site + origin) / players,
    players_mb: players / 1e6,
    site_and_cdn_mb: site / 1e6,
    origin_mb: origin / 1e6,
  };
}

/** Whether the machines kept up, and so whether the figures say anything about Swarmcast. */
function describeRun(plan, { machine, ready = [], finished = [], change = [], error = [] }) {
  const running = machine.filter(({ at }) => at >= 0);
  const series = Object.values(groupBy(running, (it) => it.machine));
  const total = (key) => sum(series, (samples) => samples.at(-1)[key]);
  const load = (from, to) => 1 - (to.idle - from.idle) / (to.cores * (to.at - from.at));
  const peakLoad = (samples) =>
    Math.max(...samples.slice(10).map((to, nth) => load(samples[nth], to)));
  const machines = [...new Set(plan.hosts.map((host) => host.machine))];
  const notAmong = (lines) => machines.filter((it) => !lines.some((line) => line.machine === it));
  return {
    machines: machines.length,
    late_machines: notAmong(ready.filter(({ at }) => at <= 0)),
    unfinished_machines: notAmong(finished),
    processor_peak_10s: percentiles(series.map(peakLoad)),
    change_lateness_ms: percentiles(change.map(({ at, planned }) => at - planned)),
    packets: total("packets"),
    late_packets: total("late") / total("packets"),
    lost_between_machines: 1 - total("from_machines") / total("to_machines"),
    errors: [...new Set(error.map(({ message }) => message))],
  };
}

function simulate(folder) {
  const path = folder.path("forecast.json");
  const pageBytes = sum(
    PAGE_FILES.filter((it) => existsSync(folder.path(`site/${it}`))),
    (it) => gzipSync(readFileSync(folder.path(`site/${it}`))).length,
  );
  const flags = ["--page-bytes", pageBytes, "--report", path];
  if (!existsSync(path)) spawnSync(LAB, ["sim", folder.path("scenario.toml"), ...flags]);
  const { diagnosis, ...figures } = JSON.parse(folder.text("forecast.json"));
  return { ...figures, unserved: diagnosis };
}
