// Old video gets past whatever is wrong with it, and is never taken for live video.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { read } from "./rig/browser.js";
import { FRAMES_PER_S, LADDER_HEIGHTS, clipPath, ladderPath, splitFrames } from "./rig/clip.js";
import { eventually } from "./rig/polling.js";
import { act, paidBroadcast, playOn, timelineOf, visit } from "./rig/rewind.js";
import { Stage } from "./rig/stage.js";

/** The clip twice, with timestamps that are far apart. Each frame of sound comes with its picture. */
const [frames, later] = [0, 1000].map((offset) => {
  const copying = `-v error -i ${clipPath(120, 2, 150)} -c copy -output_ts_offset ${offset}
    -pes_payload_size 0 -f mpegts -`;
  return splitFrames(execFileSync("ffmpeg", copying.split(/\s+/), { maxBuffer: 1e8 }));
});
const ladder = splitFrames(readFileSync(ladderPath()));
const at = (seconds) => seconds * FRAMES_PER_S;

/** The frame, with slices that name a parameter set which does not exist. */
function damage(frame) {
  const [copy, slice] = [Buffer.from(frame), Buffer.from([0, 0, 1, 0x41])];
  for (let at = copy.indexOf(slice); at >= 0; at = copy.indexOf(slice, at + 1))
    copy.set([0x98, 0x10], at + slice.length);
  return copy;
}

async function watch(t, clip, flags, joinS = 0) {
  const stage = new Stage(t);
  const { origin, address } = await paidBroadcast(stage, { frames: clip, flags });
  await sleep(Math.max(0, origin.began + 1000 * joinS - Date.now()));
  const page = await visit(stage, address());
  await playOn(page, "live");
  return { origin, page };
}

describe("old video", { concurrency: 4 }, () => {
  const damaged = frames.map((it, nth) => (nth === at(11) ? damage(it) : it));
  for (const [fault, clip, flags, resumesS] of [
    ["a jump of the timestamps", [...frames.slice(0, at(10)), ...later.slice(at(10))], [], 10],
    ["a picture that cannot be decoded", damaged, ["--repackage"], 12],
  ]) {
    test(`plays up to ${fault}, and on after it`, async (t) => {
      const { page } = await watch(t, clip, flags, 22);
      const { after } = await act(page, (it) => it.seek(it.timeline.start + 4), "behind");
      await page.evaluate(`when(() => shown.at(-1).frame > ${at(17)})`);
      const shown = await page.evaluate(`shown.filter((it) => it.at >= ${after.at(-1).at})`);
      const seconds = new Set(shown.map(({ frame }) => Math.floor(frame / FRAMES_PER_S)));
      assert(seconds.has(9) && seconds.has(resumesS), `${[...seconds]}`);
    });
  }

  test("does not end at a lease that runs out", async (t) => {
    const stage = new Stage(t);
    const { origin, address } = await paidBroadcast(stage, { frames, pastS: 100 });
    await sleep(3000);
    origin.end();
    await eventually(() => origin.process.log.some((line) => line.includes("plays the replay")));
    const page = await visit(stage, address());
    await playOn(page, "replay");
    await page.evaluate(async () => {
      const { fetch } = window;
      const trickle = (signal) => (stream) => {
        stream.enqueue(new Uint8Array(1));
        signal.addEventListener("abort", () => stream.error(signal.reason));
      };
      window.fetch = async (url, options) =>
        `${url}`.endsWith(".bin")
          ? new Response(new ReadableStream({ start: trickle(options.signal) }))
          : fetch(url, options);
      await new Promise((resolve) => setTimeout(resolve, 20_000));
      window.fetch = fetch;
    });
    const last = await page.evaluate("shown.at(-1).frame");
    assert.notEqual((await read(page)).state, "ended");
    const [{ frame }] = await playOn(page, "replay");
    assert(frame - last < at(1), `from frame ${last} to ${frame}`);
  });

  test("leaves the screen at a return to a broadcast that has no picture", async (t) => {
    const { origin, page } = await watch(t, frames, ["--repackage"], 20);
    await act(page, (it) => it.seek(0), "behind");
    origin.process.stdin.write = () => {};
    await sleep(5000);
    const seen = await page.locator("swarmcast-player").evaluate(async (it) => {
      it.player.goLive();
      await window.when(() => !/behind|seeking/.test(it.state));
      return [it.state, it.shadowRoot.querySelector("canvas").hidden];
    });
    assert.deepEqual(seen, ["waiting", true]);
  });

  test("follows the menu of qualities, though it is in memory", async (t) => {
    const { page } = await watch(t, ladder, ["--repackage"]);
    await act(page, (it) => (it.pinnedLevel = 0), "live", at(40));
    const { before } = await act(page, (it) => it.seek(it.timeline.position - 30), "behind");
    await act(page, (it) => (it.pinnedLevel = 1), "behind");
    await page.evaluate(`when(() => shown.at(-1).height === ${LADDER_HEIGHTS[1]})`);
    assert((await page.evaluate("shown.at(-1).frame")) < before - at(10));
  });

  test("is not where a frozen page wakes", async (t) => {
    const { page } = await watch(t, frames, ["--repackage"]);
    await page.locator("video").evaluate(async (video) => {
      document.dispatchEvent(new Event("freeze"));
      video.pause();
      await new Promise((resolve) => setTimeout(resolve, 2000));
      document.dispatchEvent(new Event("resume"));
    });
    await playOn(page, "live");
  });

  test("can be left for a broadcast that had ended, and has resumed", async (t) => {
    const { origin, page } = await watch(t, frames, ["--repackage"], 8);
    await act(page, (it) => it.seek(0), "behind");
    await page.getByRole("button", { name: "Pause", exact: true }).click();
    origin.end();
    await eventually(async () => (await timelineOf(page)).isOver);
    await origin.crash();
    await origin.resume();
    await sleep(5000);
    await act(page, (it) => it.play(), "behind");
    await act(page, (it) => it.goLive(), "live");
  });
});
