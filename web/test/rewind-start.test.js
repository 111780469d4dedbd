// A session that is to begin where the last one left off, with no browser.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { buildSync } from "esbuild";
import { Log } from "../src/rewind/log.js";
import { Rewinder } from "../src/rewind/rewinder.js";

// The gate imports files that only a bundler can read.
const { outputFiles } = buildSync({
  entryPoints: [fileURLToPath(new URL("../src/rewind-gate.js", import.meta.url))],
  ...{
    bundle: true,
    write: false,
    format: "esm",
    loader: { ".wasm": "empty", ".gz": "empty", ".css": "text", ".html": "text" },
  },
});
const { RewindGate } = await import(
  `data:text/javascript,${encodeURIComponent(outputFiles[0].text)}`
);

globalThis.location = new URL("https://site.example/");

/** Its stream has eight generations a second, and opens at a keyframe that is dated 100. */
function sessionAt(t, date) {
  const [ending, ignore] = [new AbortController(), () => {}];
  t.after(() => ending.abort());
  const seen = { liveVideo: 0, resumptions: 0, bufferedS: 0 };
  const buffered = { length: 1, start: () => 0, end: () => seen.bufferedS };
  const video = Object.assign(new EventTarget(), { buffered, animate: ignore, currentTime: 0 });
  const player = {
    ...{ setMaxDelay: ignore, restart: ignore, bufferLevel: 0 },
    timeAt: (position) => 100 + position,
    resume: () => seen.resumptions++,
  };
  const session = {
    ...{ video, player, signal: ending.signal, showState: ignore, swarmStats: ignore },
    settings: () => ({}),
    leaveSwarm: ignore,
  };
  const gate = new RewindGate(session);
  const live = gate.wrap({ appendChunk: () => seen.liveVideo++, play: ignore, playOld: ignore });
  gate.seek(date);
  // A generation with no date shows only that the stream can be rewound.
  live.keep(new Uint8Array(1), "1-a/0", -1, 0);
  gate.rewinder = new Rewinder(
    { restart: ignore, show: ignore, servers: () => "  origin.example", prove: () => [] },
    session,
    ignore,
  );
  let seq = 0;
  const bringUntil = (until) => {
    for (; 100 + seq / 8 <= until; seq++) {
      live.keep(new Uint8Array(1), "1-a/0", seq, seq / 8, seq ? undefined : 100);
      live.appendChunk(new Uint8Array(1), seq === 0);
    }
    gate.showState();
  };
  return { gate, live, rewinder: gate.rewinder, video, player, seen, bringUntil };
}

test("no live video reaches the element before the place that was sought", (t) => {
  const { seen, bringUntil } = sessionAt(t, 101);
  bringUntil(104);
  assert.equal(seen.liveVideo, 0);
});

test("a place that the new session has only just reached is kept, but one far ahead is live", (t) => {
  const [near, far] = [sessionAt(t, 101), sessionAt(t, 1000)];
  [near, far].forEach((it) => it.bringUntil(101));
  const { isLive, position } = near.rewinder.timeline;
  assert.deepEqual([isLive, position, near.seen.resumptions], [false, 101, 0]);
  assert(far.rewinder.timeline.isLive);
});

test("an element that is slow to take its video in is not started short of the place", async (t) => {
  let now = 1;
  t.mock.method(performance, "now", () => now);
  const { video, seen, bringUntil } = sessionAt(t, 101.5);
  const step = async () => {
    await sleep(0);
    now += 200;
    video.dispatchEvent(new Event("timeupdate"));
  };
  bringUntil(104);
  for (let nth = 0; nth < 6; nth++) await step();
  seen.bufferedS = 4;
  await step();
  assert.equal(video.currentTime.toFixed(1), "1.5");
});

test("a seek holds no live video back once the origin has stopped offering old video", (t) => {
  const { gate, live, seen, bringUntil } = sessionAt(t);
  bringUntil(101);
  // The second was not to be kept.
  [0, 1].forEach((time) => live.play(time, 0, 8));
  gate.seek(0);
  seen.liveVideo = 0;
  live.appendChunk(new Uint8Array(1), true);
  assert.equal(seen.liveVideo, 1);
});

test("a pause in a break, which has emptied the element, is at the last video before it", (t) => {
  const { rewinder, video, player, bringUntil } = sessionAt(t);
  bringUntil(104);
  video.played = [];
  Object.assign(player, { isStale: true, isPausedByViewer: true });
  video.dispatchEvent(new Event("pause"));
  bringUntil(130);
  assert.equal(rewinder.timeline.position, 104);
});

test("whoever was live at the end has chosen no place, and is shown none again", (t) => {
  const { gate, rewinder, bringUntil } = sessionAt(t);
  bringUntil(104);
  gate.showState(["ended"]);
  assert.equal(rewinder.place, Infinity);
  rewinder.beginAt(rewinder.place);
  assert.deepEqual(rewinder.stateBeside(["ended"]), ["ended"]);
  rewinder.seek(101);
  assert.equal(rewinder.place, 101);
});

test("an origin that had nothing before kick-off is asked again at the end", async (t) => {
  const reply = { objects: [], renditions: [], start_ms: 0, end_ms: 0 };
  t.mock.method(globalThis, "fetch", async () => Response.json(reply));
  const { gate, rewinder } = sessionAt(t);
  await rewinder.lookUp(false);
  Object.assign(reply, { start_ms: 100_000, end_ms: 120_000, is_over: true });
  gate.showState(["ended"]);
  for (let turns = 0; !rewinder.timeline && turns < 1000; turns++) await sleep(1);
  assert.equal(rewinder.timeline?.end, 120);
});

for (const [isOver, place] of [
  [true, 90],
  [false, undefined],
]) {
  test(`a newcomer who gets some video is ${isOver ? "given the replay after the end" : "left live on air"}`, async (t) => {
    const reply = {
      objects: [],
      renditions: [],
      start_ms: 90_000,
      end_ms: 101_000,
      is_over: isOver,
    };
    t.mock.method(globalThis, "fetch", async () => Response.json(reply));
    const { rewinder, bringUntil } = sessionAt(t);
    const lookingUp = rewinder.lookUp(true);
    bringUntil(101);
    await lookingUp;
    assert.equal(rewinder.place, place);
  });
}

test("an origin that has less than another told of does not end the replay", async (t) => {
  const reply = { objects: [], renditions: [], start_ms: 30_000, end_ms: 100_000, is_over: true };
  t.mock.method(globalThis, "fetch", async () => Response.json(reply));
  const log = new Log({ servers: () => "  origin.example", prove: () => [] }, {});
  const lease = () => log.lease("after=1-a/0/5", new AbortController().signal);
  await lease();
  reply.end_ms = 76_000;
  await assert.rejects(lease, { message: "rewind-unreachable" });
  assert.equal(log.window.end, 100);
  reply.end_ms = 99_500;
  assert.deepEqual((await lease()).objects, []);
});

for (const [silentMs, end] of [
  [30_000, 145],
  [0, 115],
]) {
  test(`after ${silentMs} ms with no video, the timeline of an ended match goes to ${end}`, async (t) => {
    const reply = {
      objects: [],
      renditions: [],
      start_ms: 100_000,
      end_ms: 145_000,
      is_over: true,
    };
    t.mock.method(globalThis, "fetch", async () => Response.json(reply));
    const { gate, rewinder, bringUntil } = sessionAt(t);
    bringUntil(115);
    const later = performance.now() + silentMs;
    t.mock.method(performance, "now", () => later);
    gate.showState(["ended"]);
    await gate.takeOffers([{ state: "over", rewind: true }]);
    assert.equal(rewinder.timeline.end, end);
  });
}
