// Hosts behind the kernel's own NAT and IPv6 firewall, in namespaces that nothing can leave.

import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { appendFileSync, writeFileSync } from "node:fs";
import { scratchFolder } from "./broadcast.js";
import { Host } from "./network.js";

/** The name of the first server, which has an address in each version of IP. */
export const SERVER_NAME = "live.test";

const FORWARDING = "echo 1 | tee /proc/sys/net/ipv[46]/conf/all/forwarding";
const NATS = {
  cone: "",
  "shifting cone": "",
  symmetric: "",
  "full cone": "iif wan meta l4proto udp dnat ip to 192.168.1.2",
};

function sh({ pid }, script) {
  return execFileSync("nsenter", ["--net", "--target", pid, "sh", "-ec", script]);
}

const plugIn = (host, v4, v6) =>
  sh(
    host,
    `ip link set wan up; ip addr add ${v4}2/24 dev wan; ip route add default via ${v4}1
    ${v6 ? `ip addr add ${v6}2/64 dev wan; ip route add default via ${v6}1` : ""}`,
  );

export class KernelInternet {
  #network;
  #backbone;
  #hostsFile;
  #sites = 0;

  /** `loss` is the share of packets that the backbone drops. */
  static async start(network, loss) {
    const internet = new KernelInternet();
    internet.#network = network;
    internet.#hostsFile = `${scratchFolder(network)}/hosts`;
    // Chromium looks a STUN server up with a dot at the end.
    const names = `${SERVER_NAME} ${SERVER_NAME}.`;
    writeFileSync(internet.#hostsFile, `11.1.0.2 ${names}\n2a00:1::2 ${names}\n`);
    internet.#backbone = await internet.#addHost();
    sh(
      internet.#backbone,
      `${FORWARDING}; nft add table inet backbone
      nft add chain inet backbone transit '{ type filter hook forward priority 0; }'
      nft add rule inet backbone transit numgen random mod 1000 lt ${1000 * loss} drop`,
    );
    return internet;
  }

  async #addHost(ip) {
    const script = `mount --bind ${this.#hostsFile} /etc/hosts; echo; exec cat`;
    const holder = this.#network.spawn("unshare", ["--net", "--mount", "sh", "-ec", script]);
    await once(holder.stdout, "data");
    const host = new Host(this.#network, ip, holder.pid);
    sh(host, "ip link set lo up; echo 0 > /proc/sys/net/ipv6/conf/default/accept_dad");
    return host;
  }

  /** A machine with public addresses, and perhaps a `name` for the first of them. */
  async server(name) {
    const n = ++this.#sites;
    const host = await this.#addHost(`11.${n}.0.2`);
    sh(
      this.#backbone,
      `ip link add site${n} gso_max_segs 1 up type veth peer wan gso_max_segs 1 netns ${host.pid}
      ip addr add 11.${n}.0.1/24 dev site${n}; ip addr add 2a00:${n}::1/64 dev site${n}`,
    );
    plugIn(host, `11.${n}.0.`, `2a00:${n}::`);
    if (name) appendFileSync(this.#hostsFile, `${host.ip} ${name} ${name}.\n`);
    return Object.assign(host, { site: n });
  }

  /**
   * A computer behind a router, whose `nat` is a cone, a shifting cone that changes ports,
   * a full cone or symmetric.
   * With `httpsOnly`, the router lets out nothing but TCP to port 443.
   */
  async home(nat, { ipv6 = false, httpsOnly = false } = {}) {
    const router = await this.server();
    const [n, computer] = [router.site, await this.#addHost("192.168.1.2")];
    const drop = "iif wan ct state new ct status & dnat == 0 drop;";
    const wall = httpsOnly ? "iif lan tcp dport 443 accept; iif lan drop;" : "";
    const shift =
      nat === "shifting cone" ? "oif wan ip protocol udp masquerade to :2000-29999" : "";
    sh(
      router,
      `ip link add lan up type veth peer wan gso_max_segs 1 netns ${computer.pid}
      ip addr add 192.168.1.1/24 dev lan; ip addr add 2a00:${n}:0:1::1/64 dev lan; ${FORWARDING}
      nft -f - <<END
        table inet home {
          chain input { type filter hook input priority 0; ${drop} }
          chain forward { type filter hook forward priority 0; ${drop} ${wall} }
          chain pre { type nat hook prerouting priority -100; ${NATS[nat]}; }
          chain post {
            type nat hook postrouting priority 100
            ${shift}
            oif wan meta nfproto ipv4 masquerade ${nat === "symmetric" ? "fully-random" : ""}
          }
        }\nEND`,
    );
    plugIn(computer, "192.168.1.", ipv6 && `2a00:${n}:0:1::`);
    sh(this.#backbone, `ip route add 2a00:${n}::/48 via 2a00:${n}::2`);
    const shapeDownlink = (rate) =>
      sh(router, `tc qdisc replace dev lan root tbf rate ${rate} burst 5k latency 200ms`);
    const shapeUplink = (rate, queue) =>
      sh(router, `tc qdisc replace dev wan root tbf rate ${rate} burst 4k latency ${queue}`);
    /** The `bytes` and `packets` that its shaped uplink has sent, its `drops` and its `backlog`. */
    const uplinkCounts = () => JSON.parse(sh(router, "tc -json -stats qdisc show dev wan"))[0];
    return Object.assign(computer, { shapeDownlink, shapeUplink, uplinkCounts });
  }
}
