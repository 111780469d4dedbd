// Headless Chromium on one of the rig's hosts, and reading what its screen shows.

import { setTimeout as sleep } from "node:timers/promises";
import { chromium } from "playwright-core";
import { BARCODE_BITS } from "./clip.js";
import { here } from "./network.js";

/** Runs in the page. Notes the wall time and number of a frame on screen, five times a second.
 * It also notes in `stills` for how many ms each frame stayed, if that was over 150. */
function watchScreen(bits) {
  window.sightings = [];
  const context = new OffscreenCanvas(bits, 1).getContext("2d", { willReadFrequently: true });
  window.stills = [];
  let shownAt;
  const look = (video) => {
    const now = performance.now();
    if (now - shownAt > 150) stills.push(now - shownAt);
    shownAt = now;
    if (Date.now() - (sightings.at(-1)?.at ?? 0) >= 190) {
      context.drawImage(video, 0, video.videoHeight - 10, video.videoWidth, 4, 0, 0, bits, 1);
      const { data } = context.getImageData(0, 0, bits, 1);
      let frame = 0;
      for (let bit = 0; bit < bits; bit++) frame |= (data[4 * bit] > 128) << bit;
      sightings.push({ at: Date.now(), frame });
    }
    video.requestVideoFrameCallback(() => look(video));
  };
  const finder = setInterval(() => {
    const video = (
      document.querySelector("swarmcast-player")?.shadowRoot ?? document
    ).querySelector("video");
    if (!video) return;
    clearInterval(finder);
    window.playerAt = Date.now();
    video.requestVideoFrameCallback(() => look(video));
  }, 10);
}

export async function launch(host, args = []) {
  const browser = await chromium.launch({
    executablePath: here("chromium.sh"),
    env: { ...process.env, RIG_HOST: host.pid },
    args: ["--disable-gpu", "--disable-quic", ...args],
  });
  host.network.onClose(() => browser.close());
  return Object.assign(browser, { log: (line) => host.network.log(`${host.ip} browser`, line) });
}

/** A profile of its own, with its own cache, whose pages keep `sightings`. */
export async function newProfile(browser, options = {}) {
  const viewport = { width: 480, height: 400 };
  const profile = await browser.newContext({ viewport, ignoreHTTPSErrors: true, ...options });
  profile.setDefaultTimeout(90_000);
  profile.on("console", (message) => browser.log?.(message.text()));
  profile.on("weberror", (failure) => browser.log?.(failure.error().stack));
  profile.on("requestfailed", (it) => browser.log?.(`${it.url()}: ${it.failure().errorText}`));
  await profile.addInitScript(watchScreen, BARCODE_BITS);
  return profile;
}

export async function open(profile, url) {
  const page = await profile.newPage();
  page.on("pageerror", (error) => (page.errors ??= []).push(error));
  await page.goto(url, { waitUntil: "commit" });
  return page;
}

export const read = (page) =>
  page.evaluate(() => {
    const player = document.querySelector("swarmcast-player") ?? window.player;
    const { sightings, stills, playerAt, downloaded } = window;
    const muted = player?.shadowRoot?.querySelector("video").muted;
    return {
      ...player?.stats,
      state: player?.state,
      muted,
      sightings,
      stills,
      playerAt,
      downloaded,
      openedAt: performance.timeOrigin,
    };
  });

/** Waits until what the page shows passes `test`, however busy the machine, and returns it. */
export async function until(page, test) {
  for (const began = Date.now(); ; await sleep(100)) {
    const seen = await read(page);
    if (test(seen)) return seen;
    if (Date.now() - began > 90_000) {
      const last = JSON.stringify({ ...seen, sightings: seen.sightings?.slice(-2) });
      throw new Error(`never ${test}: ${last} ${page.errors ?? ""}`);
    }
  }
}
