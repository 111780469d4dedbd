// Many browsers behind one address, on a network that lets out no UDP.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { DIST, Origin } from "./rig/broadcast.js";
import { launch, newProfile, open, read } from "./rig/browser.js";
import { FRAMES_PER_S, ageOf, clipPath, splitFrames } from "./rig/clip.js";
import { Stage, expectMotion } from "./rig/stage.js";

const PAGES = Number(process.env.PAGES ?? 8);
const [KBPS, WATCH_S] = [400, 10];

test("with no edge and no UDP, an office plays from an origin whose cap covers it twice", async (t) => {
  const stage = new Stage(t);
  const capKbps = 2 * PAGES * KBPS;
  const frames = splitFrames(readFileSync(clipPath(120, 2, KBPS)));
  const flags = ["--cap", `${capKbps}kbit`, "--page", DIST];
  const origin = await Origin.start(await stage.host(), frames, flags);
  const browser = await launch(await stage.host({ blocks_udp: true }));
  const [profile, pages] = [await newProfile(browser), []];
  // They share a cache, so only the first loads the player.
  for (let count = 0; count < PAGES; count++) {
    pages.push(await open(profile, `http://${origin.host.ip}:7350/`));
    if (count === 0) await expectMotion(pages[0]);
  }
  const opened = Date.now();
  await Promise.all(pages.map(expectMotion));
  t.diagnostic(`all ${PAGES} had played ${(Date.now() - opened) / 1000} s after the last opened`);

  // They must all play at once, and not by turns.
  const before = await Promise.all(pages.map(read));
  await sleep(1000 * WATCH_S);
  for (const [index, { state, sightings }] of (await Promise.all(pages.map(read))).entries()) {
    const shown = (sightings.at(-1).frame - before[index].sightings.at(-1).frame) / FRAMES_PER_S;
    assert(
      state === "live" && shown > 0.8 * WATCH_S,
      `page ${index} is ${state}, after ${shown} s`,
    );
    assert(ageOf(sightings.at(-1), origin.began) < 8);
  }
  assert((await origin.host.traffic()).peak <= (1000 * capKbps) / 8);
});
