// Makes a machine's stalls the same for several programs. See journal 5750.

import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";

/** The field of /proc/PID/stat that says which core it last ran on, counted from after the name. */
const LAST_CORE = 36;

/**
 * Keeps the main threads of these processes on the core where the first is.
 *
 * A virtual machine's host stops one core at a time. An origin that it stops alone is silent, so its
 * standby is right to take over. A standby that is stopped with it must not, and a test can count on that.
 * @param {number[]} pids
 */
export function keepOnOneCore(pids) {
  const core = readFileSync(`/proc/${pids[0]}/stat`, "utf8").split(") ")[1].split(" ")[LAST_CORE];
  for (const pid of pids) execFileSync("taskset", ["--cpu-list", "--pid", core, `${pid}`]);
}
