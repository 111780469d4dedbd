// The loader for hls.js: the player chooses the quality that it would have chosen without it.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { LADDER_HEIGHTS, ladderPath, splitFrames } from "./rig/clip.js";
import { ffmpeg } from "./rig/hls/packagers.js";
import { HlsService } from "./rig/hls/service.js";
import { addSwarm } from "./rig/hls/viewer.js";
import { Stage } from "./rig/stage.js";

test("a slow CDN keeps the player at the middle quality, and the swarm follows its choice", async (t) => {
  const stage = new Stage(t);
  const frames = splitFrames(readFileSync(ladderPath()));
  // Viewers get about 2 Mbit/s from it, which is too little for the top.
  const nginx = "if ($token) { set $limit_rate 200k; } output_buffers 1 16k;";
  const options = { seconds: 4, bitrates: [2400, 900, 400], nginx };
  const service = await HlsService.start(await stage.host(), frames, ffmpeg, options);
  const { watch } = await addSwarm(stage, service, ["--cap", "12Mbit"]);
  await service.at(13);
  const [ours, alone] = await Promise.all([
    watch("Chromium"),
    watch("Chromium", { options: null }),
  ]);
  const isMiddle = ({ height }) => height === LADDER_HEIGHTS[1];
  await Promise.all([ours.until(isMiddle), alone.until(isMiddle)]);
  await ours.expectSaving(1.4);
  const estimates = [ours, alone].map((viewer) => Math.round(viewer.now.estimate));
  t.diagnostic(`estimates with and without: ${estimates}`);
  assert(Math.max(...estimates) < 1.5 * Math.min(...estimates), `${estimates}`);
  assert.match(ours.loads.at(-1).loaded, /\/v1-/);

  ours.order("hls.loadLevel = 0");
  await ours.until(() => ours.loads.at(-1).loaded.includes("/v2-"));
  await ours.expectSaving(0.3);
  ours.expectNoHarm();
});
