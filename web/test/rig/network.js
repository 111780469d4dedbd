// Hosts in network namespaces of their own, joined by router.py. Nothing can leave them.
// Run under `unshare --map-root-user --net`, so that no privilege is needed.

import { execFileSync, spawn } from "node:child_process";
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

  #run(script) {
    execFileSync("nsenter", ["--net", "--target", this.pid, "sh", "-ec", script]);
  }

  /** Makes this host a home router with the kernel's NAT, and returns the computer behind it. */
  async addHome() {
    const home = new Host(this.network, "192.168.1.2", await this.network.addNamespace());
    this.#run(`ip link add lan type veth peer name eth0 netns ${home.pid}
      ip addr add 192.168.1.1/24 dev lan; ip link set lan up
      echo 1 > /proc/sys/net/ipv4/ip_forward
      nft 'table ip home {
        chain out { type nat hook postrouting priority 100; oif eth0 masquerade; }
        chain in { type filter hook input priority 0; iif eth0 drop; }
      }'`);
    home.#run(`ip addr add ${home.ip}/24 dev eth0; ip link set eth0 up; ip link set lo up
      ip route add default via 192.168.1.1`);
    home.shapeDownlink = (rate) =>
      this.#run(`tc qdisc replace dev lan root tbf rate ${rate} burst 5k latency 200ms`);
    return home;
  }

  /** IP bytes: `sent` in all, and the `peak` of any sliding second. */
  traffic() {
    return this.network.ask({ verb: "read", ip: this.ip });
  }

  setCut(cut) {
    return this.network.ask({ verb: "cut", ip: this.ip, cut });
  }
}

export class Network {
  #children = [];
  #router = this.spawn("python3", [here("router.py")], { stdio: ["pipe", "pipe", "inherit"] });
  #replies = createInterface(this.#router.stdout)[Symbol.asyncIterator]();
  #turn = Promise.resolve();
  #hosts = 0;
  #cleanUps = [];

  /** `link` may have `kbps` up, `delay_ms` each way, `loss`, and `filters` like a home router's. */
  async addHost(link = {}) {
    // The range set aside for benchmarks, which nodes take for the public internet.
    const ip = `198.18.${++this.#hosts}.2`;
    const pid = await this.addNamespace();
    await this.ask({ verb: "add", ip, pid, ...link });
    return new Host(this, ip, pid);
  }

  /** Returns the process that holds it. */
  async addNamespace() {
    const holder = this.spawn("unshare", ["--net", "--mount", "sh", "-c", "echo; exec cat"]);
    await once(holder.stdout, "data");
    return holder.pid;
  }

  spawn(command, args, options = {}) {
    const child = spawn("setpriv", ["--pdeathsig", "KILL", command, ...args], options);
    child.stdin?.on("error", () => {});
    this.#children.push(child);
    return child;
  }

  ask(command) {
    return (this.#turn = this.#turn.then(async () => {
      this.#router.stdin.write(`${JSON.stringify(command)}\n`);
      return JSON.parse((await this.#replies.next()).value);
    }));
  }

  onClose(cleanUp) {
    this.#cleanUps.push(cleanUp);
  }

  async close() {
    this.#children.forEach((child) => child.kill("SIGKILL"));
    await Promise.allSettled(this.#cleanUps.map(async (cleanUp) => cleanUp()));
  }
}
