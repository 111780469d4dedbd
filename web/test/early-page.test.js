// A page that is opened before its origin has started.

import assert from "node:assert/strict";
import { test } from "node:test";
import { open } from "./rig/browser.js";
import { eventually } from "./rig/polling.js";
import { Stage, expectMotion } from "./rig/stage.js";

test("a page whose origin is absent goes on calling every few seconds, and then plays", async (t) => {
  const stage = new Stage(t);
  const [origin, site, profile] = [await stage.origin(), await stage.site(), await stage.profile()];
  await origin.crash();
  const calls = [];
  profile.on("request", (it) => it.url().endsWith("/status") && calls.push(Date.now()));
  const page = await open(profile, `${site}/#${origin.link}`);
  await eventually(
    () => calls.length,
    (count) => count >= 7,
  );
  // One that took it for busy would by now wait 8 s at least.
  const waits = calls.slice(3, 7).map((at, nth) => at - calls[nth + 2]);
  assert(Math.min(...waits) < 7000, `${waits}`);
  await origin.resume();
  await expectMotion(page);
});
