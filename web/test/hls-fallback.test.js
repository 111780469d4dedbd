// The loader for hls.js, in Chromium and Firefox: whatever fails on our side, the picture goes on.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { SWARMCAST } from "./rig/broadcast.js";
import { loadClip } from "./rig/clip.js";
import { ffmpeg } from "./rig/hls/packagers.js";
import { HlsService } from "./rig/hls/service.js";
import { addSwarm, inBothBrowsers } from "./rig/hls/viewer.js";
import { Stage } from "./rig/stage.js";

const frames = loadClip(120);
/** More than a player has in its buffer, so that it must have loaded more. */
const PROOF_S = 10;

async function broadcast(t, ...flags) {
  const stage = new Stage(t);
  const service = await HlsService.start(await stage.host(), frames, ffmpeg, { seconds: 2 });
  const swarm = await addSwarm(stage, service, flags);
  await service.at(7);
  return { stage, service, ...swarm };
}

async function expectUnharmed(viewer) {
  await viewer.expectPlay(PROOF_S);
  viewer.expectNoHarm();
}

/** A broadcast whose first three viewers pollute. At the usual `cap`, its origin can feed only one. */
async function amongLiars(t, cap = "4Mbit") {
  const { stage, origin, watch } = await broadcast(t, "--cap", cap);
  const liars = await Promise.all([1, 2, 3].map(() => stage.host()));
  for (const [seed, host] of liars.entries()) {
    const flags = ["--listen", `${host.ip}:7000`, "--seconds", 120, "--seed", seed];
    host.spawn(`${SWARMCAST}-lab`, ["attack", "pollute", origin.link, ...flags]);
  }
  return { stage, watch, liars };
}

async function hasAnyConnected(liars) {
  const traffic = await Promise.all(liars.map((host) => host.traffic()));
  return traffic.some(({ kinds }) => kinds.handshake);
}

describe("a swarm that fails", { concurrency: true }, () => {
  test("the origin is down at first, comes up, and dies in mid-segment", async (t) => {
    const { origin, watch } = await broadcast(t);
    await origin.crash();
    const viewers = await inBothBrowsers(watch, {}, async (viewer) => {
      await viewer.expectPlay(2);
      return viewer;
    });
    await origin.resume();
    await Promise.all(viewers.map((viewer) => viewer.expectSaving(0.9)));
    await origin.crash();
    await Promise.all(viewers.map(expectUnharmed));
  });

  test("a viewer who is cut off stays in the swarm, though it is back before the CDN", async (t) => {
    const { service, watch } = await broadcast(t);
    const viewer = await watch("Chromium");
    await viewer.expectSaving(0.9);
    // The cut comes just after the player has asked for a segment, so that a download hangs.
    viewer.order(`hls.once("hlsFragLoading", () => tell({ frame: 0, hasAsked: true }))`);
    await viewer.until(({ hasAsked }) => hasAsked);
    const before = viewer.looks.length;
    await Promise.all([viewer.host.setCut(true), viewer.host.partFrom(service.host)]);
    await sleep(4000);
    await viewer.host.setCut(false);
    const { received } = viewer.now;
    await viewer.until((look) => look.state === "idle" || look.received > received + 1e6);
    await viewer.host.partFrom();
    await viewer.expectPlay(2);
    assert(viewer.looks.slice(before).every(({ state }) => state !== "idle"));
  });

  test("every peer lies", async (t) => {
    const { stage, watch, liars } = await amongLiars(t);
    // The browsers cannot reach each other, so the liars are all the peers that there are.
    const hosts = await Promise.all([1, 2].map(() => stage.host({ filters: true })));
    await hosts[0].partFrom(hosts[1]);
    const settings = () => ({ host: hosts.pop() });
    await inBothBrowsers(watch, settings, async (viewer) => {
      await viewer.until(({ received }) => received > 100_000);
      await expectUnharmed(viewer);
    });
    assert(await hasAnyConnected(liars), "a browser connected to a liar");
  });
});

// audit/cases/browser/polluters_starve_a_small_origins_browsers.sh runs this with less cap. See journal 890.
test("every peer lies to browsers that upload nothing", async (t) => {
  const { watch, liars } = await amongLiars(t, process.env.CAP_AMONG_LIARS ?? "16Mbit");
  await inBothBrowsers(watch, { options: { maxUpload: 0 } }, async (viewer) => {
    await viewer.until(({ received }) => received > 100_000);
    await expectUnharmed(viewer);
  });
  assert(await hasAnyConnected(liars), "a browser connected to a liar");
});

// These browsers may get nothing from the swarm. See journal 840.
test("nor are they harmed if the liars hold the origin's one stream", async (t) => {
  const { watch, liars } = await amongLiars(t);
  await inBothBrowsers(watch, { options: { maxUpload: 0 } }, async (viewer) => {
    await viewer.until(({ state }) => state !== "idle");
    for (let waits = 0; !(await hasAnyConnected(liars)); waits++) {
      // Such a swarm may rightly keep them queued, and then they meet no liar.
      if (waits > 20 && ["queued", "full"].includes(viewer.now.state)) break;
      assert(waits < 70, "a browser connected to a liar");
      await sleep(1000);
    }
    await expectUnharmed(viewer);
  });
});

describe("a swarm that cannot be joined", { concurrency: true }, () => {
  test("the origin is full", async (t) => {
    const { watch } = await broadcast(t, "--cap", "4Mbit");
    // One viewer takes all that there is, and nobody brings any upload.
    const taker = await watch("Chromium", { options: { maxUpload: 0 } });
    await taker.until(({ state, received }) => state === "live" && received > 0);
    await inBothBrowsers(watch, { options: { maxUpload: 0 } }, async (viewer) => {
      await viewer.until(({ state }) => state === "full" || state === "queued");
      await expectUnharmed(viewer);
    });
  });

  test("UDP is blocked, or WebAssembly is missing", async (t) => {
    const { watch } = await broadcast(t);
    const blocked = inBothBrowsers(watch, {}, expectUnharmed, { blocks_udp: true });
    const prelude = "delete window.WebAssembly";
    const bare = inBothBrowsers(watch, { prelude }, async (viewer) => {
      await expectUnharmed(viewer);
      assert.equal(viewer.now.state, "unsupported");
    });
    await Promise.all([blocked, bare]);
  });
});
