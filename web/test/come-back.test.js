// A visit for which the origin's cap has no room.

import assert from "node:assert/strict";
import { test } from "node:test";
import { DIST } from "./rig/broadcast.js";
import { open } from "./rig/browser.js";
import { Stage, expectMotion } from "./rig/stage.js";

/** Downloads the core over and over, and returns once the page itself has been refused. */
async function crowdOut() {
  const get = (path) => fetch(path, { cache: "no-store" });
  const download = () => get("/swarmcast.wasm").then((it) => it.blob().then(download));
  download();
  for (let visits = 0; visits < 5000; visits++) {
    const response = await get("/");
    await response.text();
    if (response.status === 503) return Number(response.headers.get("Retry-After"));
  }
  throw new Error("no visit was refused");
}

test("a visitor who is told to come back does so by itself, and plays", async (t) => {
  const stage = new Stage(t);
  const origin = await stage.origin("--cap", "12Mbit", "--page", DIST);
  const [profile, site] = [await stage.profile(), `http://${origin.host.ip}:7350`];
  const [crowd, page] = await Promise.all([1, 2].map(() => open(profile, `${site}/swarmcast.js`)));
  // There may be room again by the time of the visit.
  let status = 0;
  for (let visit = 0; visit < 10 && status !== 503; visit++) {
    assert((await crowd.evaluate(crowdOut)) >= 1);
    const url = `${site}/?visit=${visit}#kept`;
    status = (await page.goto(url, { waitUntil: "commit" })).status();
  }
  assert.equal(status, 503);
  await crowd.close();
  await page.locator("swarmcast-player").waitFor({ timeout: 120_000 });
  await expectMotion(page);
  assert(page.url().endsWith("#kept"));
});
