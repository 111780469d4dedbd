// What a viewer gives away before anyone has chosen.

import assert from "node:assert/strict";
import { test } from "node:test";
import { isMetered } from "../src/metered.js";
import { usualPeers } from "../src/usual-peers.js";

const become = (value) =>
  Object.defineProperty(globalThis, "navigator", { value, configurable: true });

test("a phone that cannot tell its network is taken to be on mobile data", () => {
  for (const [userAgent, connection, expected] of [
    ["(iPhone; CPU iPhone OS 18_0 like Mac OS X) Mobile/15E148 Safari/604.1", undefined, true],
    ["(Android 14; Mobile; rv:130.0) Gecko/130.0 Firefox/130.0", undefined, true],
    ["(X11; Linux x86_64; rv:130.0) Gecko/20100101 Firefox/130.0", undefined, false],
    ["(Linux; Android 10; K) Chrome/156.0 Mobile", { type: "wifi" }, false],
  ]) {
    become({ userAgent, connection });
    assert.equal(isMetered(), expected, userAgent);
  }
});

test("Global Privacy Control refuses peers", () => {
  const modes = [true, false].map((it) => (become({ globalPrivacyControl: it }), usualPeers()));
  assert.deepEqual(modes, ["none", "share"]);
});
