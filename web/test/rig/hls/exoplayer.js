// Real ExoPlayer on a host of the rig, and what it has reported. `make android` builds it.

import assert from "node:assert/strict";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { here } from "../network.js";

export class ExoPlayer {
  /** What it has said, and when. */
  lines = [];

  /** `properties` are those of `bindings/android/test/Screen.kt`. */
  constructor(host, address, properties = {}) {
    const options = Object.entries(properties).map(([name, value]) => `-D${name}=${value}`);
    const script = here("../../../scripts/exoplayer.sh");
    this.process = host.spawn(script, [address, 1800, ...options], {
      stdio: ["pipe", "ignore", "pipe"],
    });
    createInterface(this.process.stderr).on("line", (line) => {
      if (line.startsWith("exoplayer: ")) this.lines.push({ at: Date.now(), text: line.slice(11) });
    });
  }

  /** An address to play, or `stop`. */
  type(line) {
    this.process.stdin.write(`${line}\n`);
  }

  /** The latest figure of this name. */
  count(name) {
    const figures = this.lines.map(({ text }) => new RegExp(`${name}=(\\d+)`).exec(text)?.[1]);
    return Number(figures.findLast(Boolean) ?? 0);
  }

  async until(test, seconds = 120) {
    for (const began = Date.now(); !test(); await sleep(200))
      assert(
        Date.now() - began < 1000 * seconds,
        `never ${test}: ${JSON.stringify(this.lines.slice(-5))}`,
      );
  }

  /** Each wait for video after it had begun to play, in milliseconds, and each fatal error. */
  get harm() {
    const states = this.lines.filter(({ text }) => /^(idle|buffering|ready)$/.test(text));
    const stalls = states.flatMap(({ at, text }, nth) =>
      text === "buffering" && states[nth - 1]?.text === "ready"
        ? [(states[nth + 1]?.at ?? Date.now()) - at]
        : [],
    );
    return {
      stalls,
      errors: this.lines.map(({ text }) => text).filter((it) => it.startsWith("FATAL")),
    };
  }
}
