// Hosts in network namespaces of their own, joined by `swarmcast-lab router`. Nothing can leave them.
// Run under `unshare --map-root-user --net`, so that no privilege is needed.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdirSync, mkdtempSync, readFileSync, writeFileSync } from "node:fs";
import { basename } from "node:path";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";
import { StarvationMeter } from "./starvation.js";

export const here = (path) => fileURLToPath(new URL(path, import.meta.url));

export const LAB = process.env.SWARMCAST_LAB ?? here("../../../target/debug/swarmcast-lab");
const LOGS = here("../../../target/tmp/logs");
/** So many lines of a log are kept, and so many of them are printed when a test fails. */
const [LOG_LINES, TAIL_LINES] = [50_000, 60];
const SCRIPT = basename(process.argv[1] ?? "");
/** What is not a file of the suite is a measurement, and so is timed too. */
const IS_TIMED =
  !SCRIPT.endsWith(".test.js") ||
  readFileSync(here("../timed.txt"), "utf8").split("\n").includes(SCRIPT);

export class Host {
  constructor(network, ip, pid) {
    Object.assign(this, { network, ip, pid });
  }

  /** Starts a program on this host. It ends when the network does. */
  spawn(command, args, options = {}) {
    return this.network.spawn(
      "nsenter",
      ["--net", "--mount", `--wd=${process.cwd()}`, "--target", this.pid, command, ...args],
      { name: `${this.ip} ${basename(command)}`, ...options },
    );
  }

  /** IP bytes: `sent` in all, the `peak` of any sliding second, and packets and bytes by `kinds`. */
  traffic() {
    return this.network.ask({ verb: "read", ip: this.ip });
  }

  /** The packets that it has sent since the last call: each one's second, address, ports, kind and length. */
  record() {
    return this.network.ask({ verb: "record", ip: this.ip });
  }

  setCut(cut) {
    return this.network.ask({ verb: "cut", ip: this.ip, cut });
  }

  /** Loses the packets of these kinds that it sends. They are the `kinds` of `traffic`. */
  block(...kinds) {
    return this.network.ask({ verb: "block", ip: this.ip, kinds });
  }

  /** Loses all that passes between this host and one `other`. With none, that ends. */
  partFrom(other) {
    return this.network.ask({ verb: "part", ip: this.ip, other: other?.ip ?? null });
  }
}

/** Programs and scratch files that all go at once. */
export class Processes {
  #children = new Set();
  #cleanUps = [];
  #log = [];
  /** Whether scratch files are to stay, to explain a failure. */
  hasFailed = false;

  /** What the program writes to its standard error goes in the log, under `name`. */
  spawn(command, args, { name = basename(command), stdio = "pipe", ...options } = {}) {
    const streams = Array.isArray(stdio) ? [...stdio] : Array(3).fill(stdio);
    if (streams[2] === "ignore") streams[2] = "pipe";
    const guarded = ["--pdeathsig", "KILL", command, ...args];
    const child = spawn("setpriv", guarded, { ...options, stdio: streams });
    if (child.stderr) createInterface(child.stderr).on("line", (line) => this.log(name, line));
    child.on("exit", (code, signal) => this.log(name, `ended with ${signal ?? code}`));
    child.stdin?.on("error", () => {});
    this.#children.add(child.on("exit", () => this.#children.delete(child)));
    return child;
  }

  log(name, line) {
    if (this.#log.length === LOG_LINES) this.#log.splice(0, LOG_LINES / 2);
    this.#log.push(`${new Date().toISOString().slice(11, 23)} ${name}: ${line}`);
  }

  /**
   * Closes when `test` ends. If that has failed, the log is saved and its end is printed.
   * A timed test that the machine starved never passes, since its faults and times were not the test's.
   */
  closeAfter(test) {
    const meter = new StarvationMeter();
    test.after(() => {
      const { isStarved, summary } = meter.stop(this.routerPid);
      test.diagnostic(summary);
      if (isStarved && IS_TIMED) {
        console.error(`STARVED: "${test.name}" shows nothing, since ${summary}`);
        // To throw would skip the test's other hooks, and leave their programs running.
        process.exitCode = 1;
      }
      this.hasFailed = test.passed === false;
      // Node 18 does not say whether it passed, so there the log is always saved.
      if (!test.passed) {
        mkdirSync(LOGS, { recursive: true });
        const folder = mkdtempSync(`${LOGS}/${test.name.replaceAll(/\W+/g, "-").slice(0, 80)}-`);
        writeFileSync(`${folder}/log`, `${this.#log.join("\n")}\n`);
        const tail = this.hasFailed ? this.#log.slice(-TAIL_LINES) : [];
        console.error([...tail, `The log of "${test.name}" is in ${folder}/log`].join("\n"));
      }
      return this.close();
    });
  }

  onClose(cleanUp) {
    this.#cleanUps.push(cleanUp);
  }

  async close() {
    this.#children.forEach((child) => child.kill("SIGKILL"));
    await Promise.allSettled(this.#cleanUps.map(async (cleanUp) => cleanUp()));
  }
}

export class Network extends Processes {
  #router = this.spawn(LAB, ["router"], { stdio: ["pipe", "pipe", "inherit"] });
  #replies = createInterface(this.#router.stdout)[Symbol.asyncIterator]();
  #turn = Promise.resolve();
  #hosts = 0;
  routerPid = this.#router.pid;

  /** `link` may have `kbps` up, `delay_ms` each way, `loss`, `filters` like a home router's, and `blocks_udp`. */
  async addHost(link = {}) {
    // The range set aside for benchmarks, which nodes take for the public internet.
    const ip = `198.18.${++this.#hosts}.2`;
    const holder = this.spawn("unshare", ["--net", "--mount", "sh", "-c", "echo; exec cat"]);
    await once(holder.stdout, "data");
    await this.ask({ verb: "add", ip, pid: holder.pid, ...link });
    return new Host(this, ip, holder.pid);
  }

  ask(command) {
    return (this.#turn = this.#turn.then(async () => {
      this.#router.stdin.write(`${JSON.stringify(command)}\n`);
      return JSON.parse((await this.#replies.next()).value);
    }));
  }
}
