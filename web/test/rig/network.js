// Hosts in network namespaces of their own, joined by router.py. Nothing can leave them.
// Run under `unshare --map-root-user --net`, so that no privilege is needed.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";

export const here = (path) => fileURLToPath(new URL(path, import.meta.url));

export class Host {
  constructor(network, ip, pid) {
    Object.assign(this, { network, ip, pid });
  }

  /** Starts a program on this host. It ends when the network does. */
  spawn(command, args, options = {}) {
    return this.network.spawn(
      "nsenter",
      ["--net", "--mount", `--wd=${process.cwd()}`, "--target", this.pid, command, ...args],
      options,
    );
  }

  /** IP bytes: `sent` in all, the `peak` of any sliding second, and packets and bytes by `kinds`. */
  traffic() {
    return this.network.ask({ verb: "read", ip: this.ip });
  }

  setCut(cut) {
    return this.network.ask({ verb: "cut", ip: this.ip, cut });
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

  spawn(command, args, options = {}) {
    const child = spawn("setpriv", ["--pdeathsig", "KILL", command, ...args], options);
    child.stdin?.on("error", () => {});
    this.#children.add(child.on("exit", () => this.#children.delete(child)));
    return child;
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
  #router = this.spawn("python3", [here("router.py")], { stdio: ["pipe", "pipe", "inherit"] });
  #replies = createInterface(this.#router.stdout)[Symbol.asyncIterator]();
  #turn = Promise.resolve();
  #hosts = 0;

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
