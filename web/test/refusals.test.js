import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as settle } from "node:timers/promises";
import { TrackerSocket } from "../src/tracker-socket.js";
import { pretendToBe } from "./rig/pretend.js";

const [FIREFOX, CHROMIUM] = ["Firefox", "Chromium"];
let servers = 0;

/** A server that is down until it `isUp`, and that counts the browser's `sockets`. */
function serverFor(t, engine, { isSilent = false, isFetchForbidden = false } = {}) {
  const [server, authority] = [{ now: 0, sockets: 0 }, `live${(servers += 1)}.example:7350`];
  t.mock.method(performance, "now", () => server.now);
  pretendToBe(engine);
  globalThis.location = new URL("https://site.example/");
  globalThis.document = new EventTarget();
  globalThis.fetch = async (blockedURI) => {
    const violation = Object.assign(new Event("securitypolicyviolation"), { blockedURI });
    violation.disposition = "enforce";
    if (isFetchForbidden) document.dispatchEvent(violation);
    return server.isUp && !isFetchForbidden ? {} : Promise.reject(new TypeError());
  };
  globalThis.WebSocket = class {
    static CONNECTING = 0;
    readyState = isSilent ? 0 : 3;
    constructor() {
      server.sockets += 1;
      queueMicrotask(() => (server.isUp ? this.onopen() : isSilent || this.onclose()));
    }
    send() {}
    close() {}
  };
  server.dial = async () => {
    const [heard, socket] = [[], new TrackerSocket(authority)];
    socket.listen({ open: () => heard.push("open"), closed: () => heard.push("closed") });
    await settle();
    socket.close();
    return heard;
  };
  return server;
}

test("Firefox opens few sockets to a server that is down, and one as soon as it is back", async (t) => {
  const server = serverFor(t, FIREFOX);
  for (; server.now < 120_000; server.now += 500) assert.deepEqual(await server.dial(), ["closed"]);
  // Some are still tried, in case only the `fetch` is forbidden.
  assert(server.sockets > 2 && server.sockets < 8, `${server.sockets} sockets`);
  server.isUp = true;
  assert.deepEqual(await server.dial(), ["open"]);
});

test("Chromium opens too few to be delayed, whether the server refuses or is silent", async (t) => {
  for (const isSilent of [false, true]) {
    const server = serverFor(t, CHROMIUM, { isSilent });
    for (; server.now < 240_000; server.now += 500) await server.dial();
    // After 13 failures it waits for up to 0.6 s.
    assert(server.sockets <= 13, `${server.sockets} sockets`);
    server.isUp = true;
    assert.deepEqual(await server.dial(), ["open"]);
  }
});

test("a site whose policy forbids the fetch does not wait for it", async (t) => {
  const server = serverFor(t, CHROMIUM, { isFetchForbidden: true });
  for (; server.now < 100_000; server.now += 500) await server.dial();
  server.isUp = true;
  assert.deepEqual(await server.dial(), ["open"]);
});
