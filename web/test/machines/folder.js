// The folder that `prepare` makes and every machine is given.

import { readFileSync } from "node:fs";
import { resolve } from "node:path";
import { here } from "../rig/network.js";

export const LAB = process.env.SWARMCAST_LAB ?? here("../../../target/debug/swarmcast-lab");
/** The tunnel knows this address: each machine has a copy of the site. */
export const SITE = { role: "site", ipv4: "11.0.0.1" };
export const PORT = 7350;
/** Beside an HLS service, each copy of the site is a CDN's edge too, with HTTPS on this port. */
export const CDN_PORT = 8443;

export const nameOf = (role) => `${role}.test`;

export class Folder {
  constructor(path) {
    this.root = resolve(path);
  }

  path(name) {
    return `${this.root}/${name}`;
  }

  text(name) {
    return readFileSync(this.path(name), "utf8").trim();
  }

  get plan() {
    return (this.parsed ??= JSON.parse(this.text("plan.json")));
  }

  /** What a browser is sent to. */
  get pageUrl() {
    const [site, link] = [`https://${nameOf("site")}`, this.text("link")];
    const mirrors = [`${site}:${CDN_PORT}`, `http://${nameOf("site")}`];
    const settings = { url: `${site}:${CDN_PORT}/live/master.m3u8`, link, mirrors };
    return `${site}/#${this.plan.hls ? encodeURI(JSON.stringify(settings)) : link}`;
  }

  /** How the lab is told of the run. */
  get setup() {
    return [this.path("scenario.toml"), "--machines", this.path("machines.txt")];
  }

  /** The flags of the origin or its standby, but for where it listens and keeps its log. */
  originFlags(role) {
    const { capKbps, edgeKbps, maxDelay, hosts } = this.plan;
    const address = (role) => `${nameOf(role)}:${PORT}`;
    const partner = {
      origin: ["--standby", address("standby")],
      standby: ["--standby-for", address("origin")],
    };
    return [
      ...["--key", this.path("key"), "--tls-cert", this.path("tls.pem"), "--no-page"],
      ...["--cap", `${capKbps}kbit`, "--max-delay", `${maxDelay / 1000}`],
      ...["--advertise", address(role)],
      ...(hosts.some((host) => host.role === "standby") ? partner[role] : []),
      ...(edgeKbps ? ["--edge", `https://${nameOf("edge")}/live`] : []),
      ...(edgeKbps ? ["--edge-budget", `${edgeKbps}kbit`] : []),
    ];
  }
}
