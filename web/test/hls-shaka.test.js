// The loader in Shaka Player.

import assert from "node:assert/strict";
import { test } from "node:test";
import { loadClip } from "./rig/clip.js";
import { shaka } from "./rig/hls/packagers.js";
import { HlsService } from "./rig/hls/service.js";
import { addSwarm } from "./rig/hls/viewer.js";
import { Stage } from "./rig/stage.js";

test("Shaka Player saves, whenever the loader is attached, and its picture outlives the origin", async (t) => {
  const stage = new Stage(t);
  const service = await HlsService.start(await stage.host(), loadClip(120), shaka, { seconds: 2 });
  const { origin, watch } = await addSwarm(stage, service, [], "shaka.html");
  await service.at(10);
  const viewers = await Promise.all(
    [false, true].map((attachesLate) => watch("Chromium", { attachesLate })),
  );
  await Promise.all(viewers.map((viewer) => viewer.expectSaving(1.5)));
  await origin.crash();
  await Promise.all(viewers.map((viewer) => viewer.expectPlay(10)));
  for (const viewer of viewers) {
    viewer.expectNoHarm();
    assert(!["destroyed", "mismatch", "no-core"].includes(viewer.now.state), viewer.now.state);
  }
});
