// A paid broadcast that can be rewound, and what a viewer sees of it, frame by frame.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { readFileSync } from "node:fs";
import { promisify } from "node:util";
import { DIST, Origin, scratchFolder } from "./broadcast.js";
import { open } from "./browser.js";
import { BARCODE_BITS, FRAMES_PER_S, clipPath, loadClip } from "./clip.js";
import { LAB } from "./network.js";
import { Nginx } from "./nginx.js";

export const CLIP_S = 120;

/** Runs in the page. It notes in `shown` every frame that can be seen, and gives `act` and `playOn`. */
export function watchFrames(bits) {
  const context = new OffscreenCanvas(bits, 1).getContext("2d", { willReadFrequently: true });
  const element = () => document.querySelector("swarmcast-player");
  const video = () => element()?.shadowRoot?.querySelector("video");
  const shown = (window.shown = []);
  window.readFrame = () => {
    context.drawImage(video(), 0, video().videoHeight - 5, video().videoWidth, 2, 0, 0, bits, 1);
    const { data } = context.getImageData(0, 0, bits, 1);
    let frame = 0;
    for (let bit = 0; bit < bits; bit++) frame |= (data[4 * bit] > 128) << bit;
    return frame;
  };
  const when = (window.when = async (test) => {
    for (const began = Date.now(); !test(); await new Promise((it) => setTimeout(it, 5))) {
      if (Date.now() - began < 60_000) continue;
      const { state, timeline, stats } = element()?.player ?? {};
      throw new Error(`never ${test}: ${JSON.stringify([state, timeline, shown.at(-1), stats])}`);
    }
  });
  const look = () => {
    video().requestVideoFrameCallback(look);
    if (getComputedStyle(video()).opacity === "0" || video().videoWidth === 0) return;
    const { state } = element();
    shown.push({ at: Date.now(), frame: window.readFrame(), height: video().videoHeight, state });
  };
  when(video).then(look, () => {});
  /** Waits for so many frames in a `state`, and gives all that were shown since the `nth`. */
  window.playOn = async (state, count, nth = shown.length) => {
    await when(() => shown.slice(nth).filter((it) => it.state === state).length >= count);
    return shown.slice(nth);
  };
  /** Also gives the frame that was on screen `before`, and the `ms` from the action to the first in that state. */
  window.act = async (action, state, count = 25) => {
    await when(() => element()?.player?.timeline);
    const [before, began, nth] = [shown.at(-1)?.frame, Date.now(), shown.length];
    action(element().player);
    const after = (await window.playOn(state, count, nth)).filter(
      // A frame or two may have been on their way to the screen.
      (it, index) => index > 2 || it.state === state || Math.abs(it.frame - before) > 3,
    );
    return { before, after, ms: after[0].at - began };
  };
}

/** A log of the clip, over and over, whose `seconds` ended a moment ago. */
async function backfill(data, seconds, clip) {
  const script = `ffmpeg -v error -stream_loop -1 -i "$1" -t ${seconds} -map 0 -c copy -f mpegts - |
    "$2" backfill --data "$3" --ago ${seconds}`;
  await promisify(execFile)("sh", ["-c", script, "sh", clip, LAB, data]);
}

/** An origin behind nginx. With `pastS`, its log already holds so many seconds of `pastClip`. */
export async function paidBroadcast(stage, { pastS, pastClip, flags = [], frames, link } = {}) {
  const [host, edge] = [await stage.host(link), await stage.host(link)];
  const usual = {
    "--cap": "60Mbit",
    "--edge-budget": "200Mbit",
    "--edge": `http://${edge.ip}:8080`,
  };
  const unset = Object.entries(usual).filter(([name]) => !flags.includes(name));
  const origin = Object.assign(new Origin(), {
    host,
    frames: frames ?? loadClip(CLIP_S),
    data: scratchFolder(stage.network),
    flags: ["--rewind", "3h", "--require-tickets", "--page", DIST, ...unset.flat(), ...flags],
  });
  if (pastS) await backfill(origin.data, pastS, pastClip ?? clipPath(CLIP_S, 2, 150));
  await origin.resume();
  origin.link = readFileSync(`${origin.data}/link`, "utf8").trim();
  const nginx = await Nginx.start(edge, readFileSync(`${origin.data}/edge-nginx.conf`, "utf8"));
  const ticket = () => /ticket=([\w.-]+)/.exec(origin.run("ticket"))[1];
  return { origin, nginx, ticket, address: () => `http://${host.ip}:7350/#ticket=${ticket()}` };
}

export async function visit(stage, url, link, options) {
  const profile = await stage.profile(link, options);
  await profile.addInitScript(watchFrames, BARCODE_BITS);
  const requests = [];
  profile.on("request", (it) => it.url().includes("/rewind/") && requests.push(it.url()));
  return Object.assign(await open(profile, url), { rewindRequests: requests });
}

/** `action(player)` runs in the page. */
export const act = (page, action, state, count) =>
  page.evaluate(`act(${action}, ${JSON.stringify(state)}, ${count})`);

export const playOn = (page, state, count = 25) =>
  page.evaluate(`playOn(${JSON.stringify(state)}, ${count})`);

export const timelineOf = (page) =>
  page.evaluate(() => document.querySelector("swarmcast-player").player.timeline);

/** A busy machine drops frames, but it cannot play faster than time passes. */
export function expectUnbroken(frames) {
  frames.slice(1).forEach(({ at, frame }, nth) => {
    const [step, seconds] = [frame - frames[nth].frame, (at - frames[nth].at) / 1000];
    assert(
      step >= 0 && step <= 5 + 1.2 * seconds * FRAMES_PER_S,
      `${frames.map((it) => it.frame)}`,
    );
  });
}

/** The first frame shown is within 0.4 s of the one `expected`, and the rest follow on. */
export function expectFrom({ after }, expected) {
  const error = after[0].frame - expected;
  assert(Math.abs(error) <= 0.4 * FRAMES_PER_S, `frame ${after[0].frame} for ${expected}`);
  expectUnbroken(after);
}
