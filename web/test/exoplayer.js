// Real ExoPlayer through the proxy, in the Android library and in `watch`. `make android-test` runs it.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { Origin } from "./rig/broadcast.js";
import { FRAMES_PER_S, loadClip } from "./rig/clip.js";
import { ExoPlayer } from "./rig/hls/exoplayer.js";
import { cenc } from "./rig/hls/packagers.js";
import { WatchProxy } from "./rig/hls/proxy.js";
import { HlsService } from "./rig/hls/service.js";
import { here } from "./rig/network.js";
import { Stage } from "./rig/stage.js";

test("ExoPlayer keeps its CENC and its own advertisements, and outlives the origin", async (t) => {
  const stage = new Stage(t);
  const service = await HlsService.start(await stage.host(), loadClip(240), cenc, { seconds: 2 });
  const mediaRoot = `http://${service.host.ip}/live/`;
  const args = [here("hls/stitcher.js"), `${service.root}/live`, mediaRoot.slice(0, -1)];
  const stitcher = createInterface(service.host.spawn(process.execPath, args).stdout);
  await once(stitcher, "line");
  const advertised = [];
  stitcher.on("line", (line) => advertised.push(line));
  const playlistOf = (viewer) => `http://${service.host.ip}:8080/${viewer}/master.m3u8`;
  const origin = await Origin.start(await stage.host(), undefined, [
    "--input",
    service.url(),
    "--public-input",
  ]);
  await service.at(8);

  const app = new ExoPlayer(await stage.host(), origin.link, {
    playlist: playlistOf("app"),
    mediaRoot,
  });
  const host = await stage.host();
  const proxy = await WatchProxy.start(host, origin.link, playlistOf("bare"), [
    "--media-root",
    mediaRoot,
  ]);
  const players = [app, new ExoPlayer(host, proxy.url)];
  const playFor = (seconds) => {
    const goals = players.map((it) => it.count("pictures") + seconds * FRAMES_PER_S);
    return Promise.all(
      players.map((it, nth) => it.until(() => it.count("pictures") >= goals[nth])),
    );
  };
  await playFor(70);
  const [fromSwarm, fromCdn] = ["swarmBytes", "cdnBytes"].map((it) => app.count(it));
  t.diagnostic(`the library had ${fromSwarm} bytes from the swarm, and ${fromCdn} from the CDN`);
  t.diagnostic(`watch says ${proxy.status}`);
  // A fifth is advertisements, and the segment after each break is compared.
  assert(fromSwarm > 0.5 * (fromSwarm + fromCdn) && proxy.swarmMegabytes > fromSwarm / 2e6);
  for (const viewer of ["app", "bare"])
    assert(advertised.filter((it) => it.startsWith(`advertisement ${viewer} video/`)).length >= 6);

  await origin.crash();
  await playFor(20);
  for (const player of players) {
    assert.deepEqual(player.harm, { stalls: [], errors: [] });
    assert(player.count("keySessions") > 0 && player.count("sound") > 0);
  }
});
