import assert from "node:assert/strict";
import { test } from "node:test";
import { Mirror } from "../src/worker/mirror.js";

test("picture-in-picture goes black when its frame's time is up, and takes no frame that is too old", (t) => {
  let [now, tick] = [0];
  t.mock.method(performance, "now", () => now);
  t.mock.method(globalThis, "setInterval", (callback) => (tick = callback));
  globalThis.VideoFrame = function (source) {
    this.name = source.name ?? "black";
  };
  const written = [];
  const writer = { write: async ({ name }) => written.push(`${name} at ${now}`) };
  const mirror = new Mirror({ getWriter: () => writer }, { call() {} });
  const show = (name, seconds) => mirror.show(seconds, { name, close() {} });

  show("first", 2);
  // The element has been emptied, which gives its last frame no more time.
  for (now of [1000, 1999, 2000]) (mirror.show(), tick());
  show("old", -0.1);
  show("second", 1);
  for (now of [2999, 3000]) tick();
  assert.deepEqual(written, ["first at 0", "black at 2000", "second at 2000", "black at 3000"]);
});
