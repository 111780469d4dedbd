// A real Prometheus, with the configuration and the alert rules that we ship.

import { text } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import { scratchFolder } from "./broadcast.js";
import { here } from "./network.js";

export const MONITORING = here("../../../deploy/monitoring");

export class Prometheus {
  constructor(host) {
    this.host = host;
    const storage = `--storage.tsdb.path=${scratchFolder(host.network)}`;
    const flags = [`--config.file=${MONITORING}/prometheus.yml`, storage];
    host.spawn("prometheus", [...flags, "--web.listen-address=127.0.0.1:9090"], {
      stdio: "ignore",
    });
  }

  /** Each series that `expression` gives now: its labels, and its `value`. */
  async query(expression) {
    const args = ["query", "instant", "--format=json", "http://127.0.0.1:9090", expression];
    const series = JSON.parse((await text(this.host.spawn("promtool", args).stdout)) || "[]");
    return series.map(({ metric, value }) => ({ ...metric, value: Number(value[1]) }));
  }

  /** Waits until `expression` gives something, and returns it. */
  async until(expression) {
    for (const began = Date.now(); Date.now() - began < 90_000; await sleep(500)) {
      const series = await this.query(expression);
      if (series.length > 0) return series;
    }
    throw new Error(`never ${expression}`);
  }
}
