// The lab's storm, on the rig's hosts.

import { once } from "node:events";
import { LAB } from "./network.js";

/** Runs `swarmcast-lab storm` on a host, or among some `Processes`, until it ends. */
export async function storm(where, ...args) {
  const child = where.spawn(LAB, ["storm", ...args.flat().map(String)]);
  let output = "";
  [child.stdout, child.stderr].forEach((stream) => stream.on("data", (it) => (output += it)));
  const [status] = await once(child, "close");
  return { status, output };
}

/** A `--start` that leaves time to start every part. */
export const startSoon = () => ["--start", Math.ceil(Date.now() / 1000) + 1];

/** Runs a shell script on a host. */
export async function sh(host, script) {
  const [status] = await once(host.spawn("sh", ["-ec", script]), "close");
  if (status !== 0) throw new Error(`this failed on ${host.ip}: ${script}`);
}
