import assert from "node:assert/strict";
import { test } from "node:test";
import { TimedEvents } from "../src/timed-events.js";

test("a cue is told once however often it is repeated, and again for a later break", () => {
  const [told, viewing] = [[], new AbortController()];
  const listener = { eventLoaded: ({ time }) => told.push(time) };
  const events = new TimedEvents({ currentTime: 0 }, listener, viewing.signal);
  for (const time of [100, 100, 100.5, 400, 401]) events.add({ scheme: "cue", id: 7, time });
  viewing.abort();
  assert.deepEqual(told, [100, 400]);
});

test("a cue whose whole break was jumped over is not told", async () => {
  const [told, viewing] = [[], new AbortController()];
  const listener = { eventLoaded() {}, eventReached: ({ id }) => told.push(id) };
  const played = { length: 1, start: () => 0, end: () => 12 };
  const events = new TimedEvents({ currentTime: 60, played }, listener, viewing.signal);
  for (const [id, time] of Object.entries({ played: 5, missed: 30, "under way": 58 }))
    events.add({ scheme: "cue", id, time, duration: 5 });
  await new Promise((resolve) => setTimeout(resolve, 100));
  viewing.abort();
  assert.deepEqual(told, ["played", "under way"]);
});

test("a cue that waits is carried to another timeline, at its distance from the picture", () => {
  const [told, viewing, video] = [[], new AbortController(), { currentTime: 100, played: [{}] }];
  const events = new TimedEvents(
    video,
    { eventLoaded: ({ time }) => told.push(time) },
    viewing.signal,
  );
  events.add({ scheme: "cue", id: 7, time: 105 });
  const restore = events.carry(video, 1);
  events.clear();
  video.currentTime = 10;
  restore();
  viewing.abort();
  assert.deepEqual(told, [105, 16]);
});
