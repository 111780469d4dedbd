// A Chromium driven over its own protocol. Playwright keeps every page in focus and lets it play
// sound unasked, so it cannot show what a hidden or a muted tab does.

import { setTimeout as sleep } from "node:timers/promises";
import { scratchFolder } from "./broadcast.js";
import { here } from "./network.js";

const FLAGS = `--headless --no-sandbox --disable-gpu --disable-quic --no-first-run --mute-audio
  --disable-background-networking --disable-component-update --disable-sync --remote-debugging-pipe`;

export class BareTab {
  #pipe;
  #session;
  #waiting = [];

  static async open(host, url) {
    const tab = new BareTab(host);
    const { targetId } = await tab.#send("Target.createTarget", { url });
    tab.#session = (
      await tab.#send("Target.attachToTarget", { targetId, flatten: true })
    ).sessionId;
    return tab;
  }

  constructor({ network, pid }) {
    const args = [...FLAGS.split(/\s+/), `--user-data-dir=${scratchFolder(network)}`];
    const stdio = ["ignore", "ignore", "ignore", "pipe", "pipe"];
    const env = { ...process.env, RIG_HOST: pid };
    const chromium = network.spawn(here("chromium.sh"), args, { stdio, env });
    this.#pipe = chromium.stdio[3];
    let unfinished = "";
    chromium.stdio[4].setEncoding("utf8").on("data", (text) => {
      const messages = (unfinished + text).split("\0");
      unfinished = messages.pop();
      messages.map(JSON.parse).forEach(({ id, result }) => this.#waiting[id]?.(result));
    });
  }

  #send(method, params, sessionId) {
    this.#pipe.write(
      `${JSON.stringify({ id: this.#waiting.length, method, params, sessionId })}\0`,
    );
    return new Promise((resolve) => this.#waiting.push(resolve));
  }

  async evaluate(script) {
    const params = { expression: `(${script})()`, returnByValue: true };
    return (await this.#send("Runtime.evaluate", params, this.#session))?.result.value ?? {};
  }

  /** Opens another tab in front of it. */
  async hide() {
    await this.#send("Target.createTarget", { url: "about:blank" });
    while ((await this.evaluate(() => document.hidden)) !== true) await sleep(100);
  }
}
