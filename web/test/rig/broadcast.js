// The real `swarmcast` program on the rig's hosts, and a broadcaster's web site.

import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { createInterface } from "node:readline";
import { playClip } from "./clip.js";
import { here } from "./network.js";
import { eventually } from "./polling.js";

export const SWARMCAST = process.env.SWARMCAST ?? here("../../../target/debug/swarmcast");
export const DIST = process.env.DIST ?? here("../../dist");

export function scratchFolder(network) {
  const folder = mkdtempSync(`${tmpdir()}/swarmcast-web-`);
  network.onClose(() => {
    if (network.hasFailed) console.error(`Its files are kept in ${folder}`);
    else rmSync(folder, { recursive: true, force: true, maxRetries: 5 });
  });
  return folder;
}

/** Runs `swarmcast` until it first speaks. Its words are kept in `log`. */
export async function start(host, args) {
  const child = host.spawn(SWARMCAST, args, { stdio: ["pipe", "ignore", "pipe"] });
  const lines = createInterface(child.stderr);
  child.log = [];
  lines.on("line", (line) => child.log.push(line));
  await once(lines, "line");
  if (child.log[0].startsWith("error")) throw new Error(child.log[0]);
  return child;
}

export class Origin {
  static async start(host, frames, flags = [], began = undefined) {
    const origin = Object.assign(new Origin(), { host, frames, flags, began });
    origin.data = scratchFolder(host.network);
    await origin.resume();
    origin.link = readFileSync(`${origin.data}/link`, "utf8").trim();
    return origin;
  }

  /** Starts the program. The clip, if any, runs on while it is down, as a match would. */
  async resume() {
    const flags = this.flags.includes("--cap") ? this.flags : [...this.flags, "--cap", "8Mbit"];
    this.process = await start(this.host, ["origin", "--data", this.data, ...flags]);
    this.began ??= Date.now();
    if (this.frames) playClip(this.frames, this.process.stdin, this.began);
    // Its first words come before its TCP port is open.
    const offersPage = () => this.process.log.some((line) => line.includes("Watch in a browser"));
    if (flags.includes("--page")) await eventually(offersPage);
  }

  async crash() {
    if (this.process.kill("SIGKILL")) await once(this.process, "exit");
  }

  /** Ends the input, and so the broadcast. */
  end() {
    this.process.stdin.end();
  }

  run(...args) {
    return execFileSync(SWARMCAST, [...args, "--data", this.data], { encoding: "utf8" }).trim();
  }
}

/** Serves folders on port 80, the first that has a file winning, and returns the site's address. */
export async function startSite(host, ...folders) {
  const site = host.spawn(process.execPath, [here("site.js"), ...folders]);
  await once(site.stdout, "data");
  return { url: `http://${host.ip}`, pid: site.pid };
}
