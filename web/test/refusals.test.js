import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as settle } from "node:timers/promises";
import { TrackerSocket } from "../src/tracker-socket.js";

test("Firefox opens few sockets to a server that is down, and one as soon as it is back", async (t) => {
  let [now, isUp, sockets] = [0, false, 0];
  t.mock.method(performance, "now", () => now);
  Object.defineProperty(globalThis, "navigator", { value: { userAgent: "Gecko Firefox/153.0" } });
  globalThis.location = new URL("https://site.example/");
  globalThis.fetch = async () => (isUp ? {} : Promise.reject(new TypeError()));
  globalThis.WebSocket = class {
    constructor() {
      sockets += 1;
      queueMicrotask(() => (isUp ? this.onopen() : this.onclose()));
    }
    send() {}
  };
  const dial = async () => {
    const heard = [];
    const listener = { open: () => heard.push("open"), closed: () => heard.push("closed") };
    new TrackerSocket("live.example:7350").listen(listener);
    await settle();
    return heard;
  };
  for (; now < 120_000; now += 500) assert.deepEqual(await dial(), ["closed"]);
  // Some are still tried, in case only the `fetch` is forbidden.
  assert(sockets > 2 && sockets < 8, `${sockets} sockets`);
  isUp = true;
  assert.deepEqual(await dial(), ["open"]);
});
