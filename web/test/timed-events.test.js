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
