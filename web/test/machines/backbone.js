// One machine's share of the network, in namespaces whose only way out is the lab's tunnel.
//
//   computer ── router (the kernel's NAT, firewall and token buckets) ── backbone ── tunnel

import { execFile } from "node:child_process";
import { once } from "node:events";
import { constants, setPriority } from "node:os";
import { createInterface } from "node:readline";
import { promisify } from "node:util";
import { Host } from "../rig/network.js";
import { LAB } from "./folder.js";

/** A packet and the tunnel's own headers must fit in 1,500 bytes. */
const MTU = 1440;
/** Each packet must be shaped, delayed and lost by itself. */
const DEVICE = `mtu ${MTU} gso_max_segs 1`;
const FORWARDING = "echo 1 | tee /proc/sys/net/ipv[46]/conf/all/forwarding";
const [BACKBONE, ROUTER_WAN] = ["100.64.0.1", "100.64.0.2"];
const [ROUTER_LAN, PRIVATE] = ["192.168.1.1", "192.168.1.2"];
const UNASKED = "iif wan ct state new ct status & dnat == 0 drop";

const sh = ({ pid }, script) =>
  promisify(execFile)("nsenter", ["--net", "--target", pid, "sh", "-ec", script]);

/** A drop-tail queue of `buffer` milliseconds, and of four packets at least. */
const shape = (device, kbps, buffer) =>
  `qdisc replace dev ${device} root tbf rate ${kbps}kbit burst ${2 * MTU + kbps / 16}` +
  ` limit ${Math.round(Math.max(4 * MTU, (kbps * buffer) / 8))}`;

/** Brings up the lower end of a link, with everything routed to the upper end. */
const plugIn = (ipv4, gateway, ipv6) => `ip -batch - <<END
  link set wan up
  addr add ${ipv4}/32 dev wan
  route add default via ${gateway} dev wan onlink
  ${ipv6 ? `addr add ${ipv6}/64 dev wan noprefixroute` : ""}
  addr add fe80::2/64 dev wan
  ${ipv6 ? `route add default via fe80::1 dev wan` : ""}\nEND`;

/** A routing table for one host alone. The kernel has names for some of the first 256. */
const tableOf = ({ pid }) => 256 + Number(pid);

/** Makes a link from here to `host`, and routes `ipv4`, or only these `ports` of it, and `ipv6` down it. */
const cable = (device, host, gateway, { ipv4, via = ipv4, ports, ipv6 }) => `ip -batch - <<END
  link add ${device} ${DEVICE} up type veth peer wan ${DEVICE} netns ${host.pid}
  addr add ${gateway}/32 dev ${device}
  addr add fe80::1/64 dev ${device}
  route add ${ipv4} via ${via} dev ${device} onlink table ${ports ? tableOf(host) : "main"}
  ${ports ? `rule add pref 0 iif tunnel to ${ipv4} dport ${ports} lookup ${tableOf(host)}` : ""}
  ${ipv6 ? `route add ${ipv6} via fe80::2 dev ${device}` : ""}\nEND`;

function firewall({ nat, ipv4, ports }) {
  const filter = { None: "", NoUdp: `meta l4proto udp drop; ${UNASKED}` }[nat] ?? UNASKED;
  const random = nat === "Symmetric" ? "fully-random" : "";
  const outside = ports ? `${ipv4}:${ports}` : ipv4;
  const withPorts = ports ? "meta l4proto { tcp, udp }" : "";
  return `nft -f - <<END
    table inet home {
      chain forward { type filter hook forward priority 0; ${filter}; }
      chain pre {
        type nat hook prerouting priority -100
        ${nat === "FullCone" ? `iif wan meta l4proto udp dnat ip to ${PRIVATE}` : ""}
      }
      chain post { type nat hook postrouting priority 100; oif wan ip saddr ${PRIVATE} ${withPorts} snat ip to ${outside} ${random}; }
    }\nEND`;
}

export class Backbone {
  #processes;
  #folder;
  #namespace;
  #links = 0;

  /** `onCounters` hears from the tunnel every second. */
  static async start(processes, folder, tunnelFlags, onCounters) {
    const backbone = new Backbone();
    [backbone.#processes, backbone.#folder] = [processes, folder];
    const namespace = (backbone.#namespace = await backbone.#addNamespace());
    const flags = [...folder.setup, ...tunnelFlags, "--namespace", `/proc/${namespace.pid}/ns/net`];
    const stdio = ["ignore", "pipe", "inherit"];
    const tunnel = processes.spawn(LAB, ["tunnel", ...flags], { stdio });
    try {
      setPriority(tunnel.pid, constants.priority.PRIORITY_HIGH);
    } catch {
      // Only root may put the network ahead of the viewers. The report counts late packets.
    }
    const lines = createInterface(tunnel.stdout).on("line", (line) => onCounters(JSON.parse(line)));
    await Promise.race([once(lines, "line"), once(tunnel, "exit")]);
    // Even a packet between two of this machine's hosts goes by way of the tunnel.
    const routes = (ip) => `${ip} route add default dev tunnel table 7
      ${ip} rule add pref 1 iif tunnel lookup main; ${ip} rule add pref 2 iif lo lookup main
      ${ip} rule add pref 3 lookup 7`;
    await sh(
      namespace,
      `${FORWARDING}; ip link set tunnel mtu ${MTU} txqueuelen 10000 up
      tc qdisc replace dev tunnel root pfifo limit 10000; ${routes("ip")}; ${routes("ip -6")}`,
    );
    return backbone;
  }

  async #addNamespace(ip) {
    const script = `mount --bind ${this.#folder.path("hosts")} /etc/hosts; ip link set lo up
      cd /proc/sys/net; echo 0 | tee ipv6/conf/default/accept_dad ipv4/conf/*/rp_filter; exec cat`;
    const options = { stdio: ["pipe", "pipe", "inherit"] };
    const flags = ["--net", "--mount", "sh", "-ec", script];
    const holder = this.#processes.spawn("unshare", flags, options);
    await once(holder.stdout, "data");
    return new Host(this.#processes, ip, holder.pid);
  }

  /** A machine with public addresses, and no limit to its link. */
  async addServer({ ipv4, ipv6 }) {
    const server = await this.#addNamespace(ipv4);
    await sh(this.#namespace, cable(`link${this.#links++}`, server, BACKBONE, { ipv4, ipv6 }));
    await sh(server, plugIn(ipv4, BACKBONE, ipv6));
    return server;
  }

  /** A viewer's computer, behind a router and a line as the plan has them. */
  async addHome(host) {
    const { ipv4, ports, ipv6, nat, buffer } = host;
    const own = nat === "None" ? ipv4 : PRIVATE;
    const [router, computer] = [await this.#addNamespace(ipv4), await this.#addNamespace(own)];
    const routed = { ipv4, via: ROUTER_WAN, ports, ipv6 };
    await sh(this.#namespace, cable(`link${this.#links++}`, router, BACKBONE, routed));
    const setUplink = (kbps) => sh(router, `exec tc ${shape("wan", kbps, buffer)}`);
    await sh(
      router,
      `${FORWARDING}; ${plugIn(ROUTER_WAN, BACKBONE, ipv6 && "fd00::2")}
      ${cable("lan", computer, ROUTER_LAN, { ipv4: own, ipv6 })}
      ${firewall(host)}
      tc ${shape("lan", host.downlinkKbps, buffer)}`,
    );
    await sh(computer, plugIn(own, ROUTER_LAN, ipv6));
    await setUplink(host.uplinkKbps[0][1]);
    return Object.assign(computer, { setUplink });
  }
}
