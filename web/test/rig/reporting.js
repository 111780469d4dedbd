// Viewers of three kinds that report each frame's number and height on their standard output, so
// that one test can judge them all. Firefox needs no driver this way.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { SWARMCAST, scratchFolder } from "./broadcast.js";
import { launch } from "./browser.js";
import { BARCODE_BITS, FRAMES_PER_S } from "./clip.js";

/** Runs in the page. */
function reportFrames(bits) {
  const player = document.querySelector("swarmcast-player");
  const video = player.shadowRoot.querySelector("video");
  const context = new OffscreenCanvas(bits, 1).getContext("2d", { willReadFrequently: true });
  const report = (frame, height) => {
    const { forwarded, received, receivedByRtp } = player.stats;
    const percent = Math.round((100 * receivedByRtp) / received);
    console.log(`frame ${frame} height ${height} sent ${forwarded} rtp ${percent}`);
  };
  if (location.search === "?take") player.setAttribute("peers", "take");
  let last = 0;
  const look = () => {
    video.requestVideoFrameCallback(look);
    if (Date.now() - last < 100) return;
    last = Date.now();
    context.drawImage(video, 0, video.videoHeight - 5, video.videoWidth, 2, 0, 0, bits, 1);
    const { data } = context.getImageData(0, 0, bits, 1);
    let frame = 0;
    for (let bit = 0; bit < bits; bit++) frame |= (data[4 * bit] > 128) << bit;
    report(frame, video.videoHeight);
  };
  video.requestVideoFrameCallback(look);
  if (location.search !== "?hide") return;
  // Once it plays, another tab goes in front. While it is hidden it reports a height of 0.
  video.requestVideoFrameCallback(() => open("about:blank", "_blank", "noopener"));
  setInterval(() => document.hidden && report(0, 0), 200);
}

export const reportingPage = (link) => `<!doctype html><script src="swarmcast.js"></script>
  <swarmcast-player link="${link}" muted></swarmcast-player>
  <script>(${reportFrames})(${BARCODE_BITS})</script>`;

function note(sightings, line) {
  const [, frame, height, forwarded, percentByRtp] =
    /frame (\d+) height (\d+)(?: sent (\d+) rtp (\d+))?/.exec(line)?.map(Number) ?? [];
  if (height !== undefined)
    sightings.push({ at: Date.now(), frame, height, forwarded, percentByRtp });
}

const FIREFOX_PREFERENCES = {
  "devtools.console.stdout.content": true,
  "dom.disable_open_during_load": false,
  "dom.security.https_first": false,
  "network.proxy.type": 0,
  "network.captive-portal-service.enabled": false,
  "network.connectivity-service.enabled": false,
  "network.manage-offline-status": false,
};

/** Each opens `url` on `host`, and passes on every line of the page's console. */
export const OPENERS = {
  async Chromium(host, url, onLine) {
    const page = await (await launch(host)).newPage();
    page.on("console", (message) => onLine(message.text()));
    await page.goto(url);
    return page;
  },

  Firefox(host, url, onLine, profile = scratchFolder(host.network)) {
    const line = ([name, value]) => `user_pref("${name}", ${value});\n`;
    writeFileSync(`${profile}/user.js`, Object.entries(FIREFOX_PREFERENCES).map(line).join(""));
    const options = { env: { ...process.env, HOME: profile }, stdio: ["ignore", "pipe", "ignore"] };
    const firefox = host.spawn("firefox-esr", ["--headless", "--profile", profile, url], options);
    createInterface(firefox.stdout).on("line", onLine);
  },
};

/** Each starts to watch on `host`, and returns a list that grows with what is seen. */
export const VIEWERS = {
  async Chromium(host, { url }) {
    const sightings = [];
    const page = await OPENERS.Chromium(host, url, (line) => note(sightings, line));
    return Object.assign(sightings, { page });
  },

  Firefox(host, { url, profile }) {
    const sightings = [];
    OPENERS.Firefox(host, url, (line) => note(sightings, line), profile);
    return sightings;
  },

  /** mpv, with the flags of `--player`. Its time stands in for the frame's number. */
  "a native viewer"(host, { link }) {
    const stdio = ["ignore", "pipe", "ignore"];
    const viewer = host.spawn(SWARMCAST, ["watch", link, "--output", "-"], { stdio });
    const flags =
      "--no-config --vo=null --ao=null --cache-pause=no --demuxer-lavf-analyzeduration=0.5 -";
    const status = "--term-status-msg=time ${=time-pos} height ${video-params/h}";
    const mpv = host.spawn("mpv", [status, ...flags.split(" ")], {
      stdio: [viewer.stdout, "pipe", "pipe"],
    });
    const sightings = [];
    const onStatus = (line) => {
      const [, seconds, height] = /time ([\d.]+) height (\d+)/.exec(line) ?? [];
      const frame = Math.round(seconds * FRAMES_PER_S);
      if (frame !== sightings.at(-1)?.frame) note(sightings, `frame ${frame} height ${height}`);
    };
    [mpv.stdout, mpv.stderr].forEach((it) => createInterface(it).on("line", onStatus));
    return sightings;
  },
};

/** The milliseconds until a picture that passes `test` is seen. */
export async function timeUntil(sightings, test) {
  for (const began = Date.now(); ; await sleep(100)) {
    const seen = sightings.find((it) => it.at > began && test(it));
    if (seen) return seen.at - began;
    assert(Date.now() - began < 45_000, `never ${test}: ${JSON.stringify(sightings.at(-1))}`);
  }
}

/** The longest that the picture has stood still since a moment. It must never have gone back. */
export function longestFreeze(sightings, since) {
  const seen = sightings.filter(({ at }) => at > since);
  assert(
    seen.every(({ frame }, nth) => frame >= (seen[nth - 1]?.frame ?? 0)),
    "it went back",
  );
  const times = [since, ...seen.map(({ at }) => at), Date.now()];
  return Math.max(...times.slice(1).map((at, nth) => at - times[nth]));
}
