// A real browser among the lab's packed apps, as in the final.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { test } from "node:test";
import { DIST, scratchFolder } from "./rig/broadcast.js";
import { LAB, Processes } from "./rig/network.js";

const SCENARIO = `
duration_s = 35
stream = { bitrate_kbps = 400, keyframe_every_s = 1 }
origin = { cap_kbps = 20_000, region = "here" }
network = { loss = 0, regions = ["here"], rtt_ms = [[30]] }
viewers = [
    { name = "apps", count = 12, join_s = [0, 1], upload_kbps = [4000, 4000], nat = "cone" },
    { name = "tab", count = 1, join_s = [4, 4], upload_kbps = [4000, 4000], nat = "none", transport = "webrtc" },
]`;

test("a real browser plays from the lab's swarm, and is reported apart from the apps", (t) => {
  const processes = new Processes();
  processes.closeAfter(t);
  const cwd = scratchFolder(processes);
  writeFileSync(`${cwd}/scenario.toml`, SCENARIO);
  const flags = [
    "--viewers-per-process=12",
    `--player=${DIST}`,
    "--keep=kept",
    "--report=out.json",
  ];
  const alone = ["--map-root-user", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "-"];
  execFileSync("unshare", [...alone, LAB, "run", "scenario.toml", ...flags], { cwd });
  const { viewers, run } = JSON.parse(readFileSync(`${cwd}/out.json`, "utf8"));
  assert.deepEqual([viewers.asked, run.browsers.length], [12, 1]);
  const [{ first_picture_s, received, fetched }] = run.browsers;
  assert.ok(first_picture_s > 0 && received > fetched, JSON.stringify(run.browsers));
});
