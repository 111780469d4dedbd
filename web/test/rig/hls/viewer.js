// Chromium or Firefox on `page.html`, and what it has reported.

import assert from "node:assert/strict";
import { appendFileSync, copyFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { Origin, scratchFolder } from "../broadcast.js";
import { ENGINES } from "../engines.js";
import { here } from "../network.js";
import { OPENERS } from "../reporting.js";

const checksum = (bytes) => bytes.reduce((sum, it) => (Math.imul(sum, 31) + it) | 0, 0);

/** Puts an origin and a web site beside `service`. `watch(browser, settings, link)` adds a viewer. */
export async function addSwarm(stage, service, flags = [], pageFile = "page.html") {
  const access = flags.includes("--require-tickets") ? [] : ["--public-input"];
  const input = ["--input", service.url(), ...access, ...flags];
  const origin = await Origin.start(await stage.host(), undefined, input);
  const folder = scratchFolder(stage.network);
  copyFileSync(here(`hls/${pageFile}`), `${folder}/index.html`);
  if (pageFile === "shaka.html")
    copyFileSync(here("../../../target/tools/shaka-player.js"), `${folder}/shaka-player.js`);
  const site = await stage.site(folder, here("../../node_modules/hls.js/dist"));
  let count = 0;
  const watch = async (browser, { options = {}, host, ...settings } = {}, link = {}) => {
    const name = `${browser}${++count}`;
    const viewer = new Viewer(name, service, `${folder}/${name}.orders`);
    const page = { name, url: service.url(name), ...settings };
    if (options) page.options = { link: origin.link, ignoreQuery: true, ...options };
    viewer.host = host ?? (await stage.host({ filters: true, ...link }));
    const url = `${site}/#${encodeURI(JSON.stringify(page))}`;
    await (OPENERS[browser] ?? ENGINES[browser])(viewer.host, url, (line) => viewer.hear(line));
    return viewer;
  };
  return { origin, watch };
}

class Viewer {
  /** Five a second, once there is a picture. */
  looks = [];
  loads = [];
  #faults = [];
  #service;
  #orders;

  constructor(name, service, orders) {
    [this.name, this.#service, this.#orders] = [name, service, orders];
    appendFileSync(orders, "");
  }

  get now() {
    return this.looks.at(-1);
  }

  hear(line) {
    const [, json] = /report (\{.*\})/.exec(line.replaceAll('\\"', '"')) ?? [];
    if (!json) return;
    const report = JSON.parse(json);
    ("frame" in report ? this.looks : report.loaded ? this.loads : this.#faults).push(report);
  }

  /** Runs a line of JavaScript in the page. */
  order(code) {
    appendFileSync(this.#orders, `${code}\n`);
  }

  /** Waits for a look, from now on, that passes `test`. */
  async until(test) {
    for (const [began, first] = [Date.now(), this.looks.length]; ; await sleep(100)) {
      const look = this.looks.slice(first).find(test);
      if (look) return look;
      const last = JSON.stringify([this.now, this.loads.at(-1), this.#faults]);
      assert(Date.now() - began < 70_000, `${this.name} never ${test}: ${last}`);
    }
  }

  /** Waits until the swarm has supplied this many more megabytes. */
  async expectSaving(megabytes) {
    const before = this.now?.fromSwarm ?? 0;
    await this.until(({ fromSwarm }) => fromSwarm >= before + 1e6 * megabytes);
  }

  /** Waits until this much more of the clip has been shown. */
  async expectPlay(seconds) {
    const { frame: before } = await this.until(() => true);
    await this.until(({ frame }) => frame >= before + 25 * seconds);
  }

  /** There has been no stall and no error, and the player was given only what the CDN has. */
  expectNoHarm() {
    assert.deepEqual(this.#faults, [], `${this.name}: ${JSON.stringify(this.#faults)}`);
    assert(this.loads.length > 0);
    for (const load of this.loads) {
      assert.equal(load.checksum, checksum(this.#service.read(load.loaded)), load.loaded);
    }
  }
}

/** Runs `check` on a viewer in each browser, side by side. `settings` may be a function. */
export function inBothBrowsers(watch, settings, check, link) {
  const settle = typeof settings === "function" ? settings : () => settings;
  const run = async (browser) => check(await watch(browser, settle(), link));
  return Promise.all(Object.keys(OPENERS).map(run));
}
