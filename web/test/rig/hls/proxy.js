// `swarmcast watch --playlist` on a host of the rig.

import { setTimeout as sleep } from "node:timers/promises";
import { start } from "../broadcast.js";

export class WatchProxy {
  static async start(host, link, playlist, flags = []) {
    const process = await start(host, ["watch", link, "--playlist", playlist, ...flags]);
    return Object.assign(new WatchProxy(), { process, url: /http:\S+/.exec(process.log[0])[0] });
  }

  get status() {
    return this.process.log.at(-1);
  }

  /** By its last status. */
  get swarmMegabytes() {
    const figures = this.process.log.map((line) => /([\d.]+) MB from the swarm/.exec(line)?.[1]);
    return Number(figures.findLast(Boolean) ?? 0);
  }

  async until(test) {
    for (const began = Date.now(); !test(); await sleep(200))
      if (Date.now() - began > 70_000) throw new Error(`never ${test}: ${this.status}`);
  }
}
