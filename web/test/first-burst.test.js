// A page that joins when all that the origin has is an encoder's first burst. See journal 3011.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { DIST, Origin } from "./rig/broadcast.js";
import { until } from "./rig/browser.js";
import { FRAMES_PER_S, loadClip, playClip } from "./rig/clip.js";
import { Stage, expectMotion } from "./rig/stage.js";

const BURST_FRAMES = 3 * FRAMES_PER_S;

for (const [name, query] of Object.entries({ "the swarm": "", "HTTP alone": "?peers=off" })) {
  test(`a page whose lease is of the input's first burst is then fed by ${name}`, async (t) => {
    const [stage, frames] = [new Stage(t), loadClip(120)];
    const flags = ["--cap", "60Mbit", "--page", DIST];
    const origin = await Origin.start(await stage.host(), undefined, flags);
    const page = await (await stage.profile()).newPage();
    // An input that stood still for much longer would count as off air.
    const leased = page.waitForRequest("**/edge/**", { timeout: 1500 }).catch(() => {});
    // The page has to guess how far the stream gets while its core is on the way.
    await page.route("**/swarmcast.wasm", async (route) => {
      await leased;
      await sleep(2000);
      await route.continue();
    });

    // In two reads, so that the lease says that generations are about a millisecond apart.
    const [input, began] = [origin.process.stdin, Date.now()];
    input.write(Buffer.concat(frames.slice(0, FRAMES_PER_S)));
    await sleep(25);
    input.write(Buffer.concat(frames.slice(FRAMES_PER_S, BURST_FRAMES)));
    await page.goto(`http://${origin.host.ip}:7350/${query}`, { waitUntil: "commit" });
    await leased;
    playClip(frames.slice(BURST_FRAMES), input, began);

    await until(page, ({ played }) => played > 100);
    assert.equal((await expectMotion(page)).skipped, 0);
  });
}
