// `swarmcast watch --playlist`, with ffmpeg for its player.

import assert from "node:assert/strict";
import { mkdirSync } from "node:fs";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { Origin, scratchFolder } from "./rig/broadcast.js";
import { FRAMES_PER_S, loadClip } from "./rig/clip.js";
import { ffmpeg, makeKey } from "./rig/hls/packagers.js";
import { WatchProxy } from "./rig/hls/proxy.js";
import { HlsService } from "./rig/hls/service.js";
import { Stage } from "./rig/stage.js";

/** Reads `url` in real time. Returns the time of each picture, and what ffmpeg has complained of. */
function play(host, url) {
  const options = `-v error -nostdin -re -allowed_extensions ALL -i ${url} -map 0:v -c copy -flush_packets 1 -f framecrc -`;
  const [child, seen] = [host.spawn("ffmpeg", options.split(" ")), { times: [], complaints: [] }];
  createInterface(child.stdout).on(
    "line",
    (line) => line.startsWith("0,") && seen.times.push(+line.split(",")[1]),
  );
  createInterface(child.stderr).on("line", (line) => seen.complaints.push(line));
  return seen;
}

test("a proxy saves on AES-128 with tokens, and the picture outlives the origin and a bad ticket", async (t) => {
  const stage = new Stage(t);
  const root = scratchFolder(stage.network);
  mkdirSync(`${root}/live`);
  const options = { seconds: 2, root, keyInfo: makeKey(`${root}/live`) };
  const service = await HlsService.start(await stage.host(), loadClip(120), ffmpeg, options);
  const origin = await Origin.start(await stage.host(), undefined, [
    "--input",
    service.url(),
    "--require-tickets",
  ]);
  await service.at(8);
  const watch = async (link, name) => {
    const host = await stage.host();
    const proxy = await WatchProxy.start(host, link, service.url(name), ["--ignore-query"]);
    return Object.assign(proxy, play(host, proxy.url));
  };
  const [paying, unpaid] = await Promise.all([
    watch(origin.run("ticket"), "a"),
    watch(origin.link, "b"),
  ]);
  await paying.until(() => paying.swarmMegabytes > 1);
  await unpaid.until(() => /on the CDN, as .*ticket/.test(unpaid.status));
  await origin.crash();
  const goal = paying.times.length + 10 * FRAMES_PER_S;
  for (const viewer of [paying, unpaid]) {
    await viewer.until(() => viewer.times.length > goal);
    const steps = new Set(viewer.times.slice(1).map((time, nth) => time - viewer.times[nth]));
    assert.deepEqual([[...steps], viewer.complaints], [[90_000 / FRAMES_PER_S], []]);
  }
  assert.equal(unpaid.swarmMegabytes, 0);
});
