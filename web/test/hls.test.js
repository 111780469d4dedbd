// Stock hls.js, which must play whenever it happens to join.

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { writeFileSync } from "node:fs";
import { test } from "node:test";
import { Origin, scratchFolder, start } from "./rig/broadcast.js";
import { open } from "./rig/browser.js";
import { loadClip } from "./rig/clip.js";
import { here } from "./rig/network.js";
import { download, eventually } from "./rig/polling.js";
import { Stage, expectMotion } from "./rig/stage.js";

const PAGE = `<video muted autoplay></video><script src="hls.min.js"></script><script>
  const query = new URLSearchParams(location.search);
  const hls = new Hls();
  hls.attachMedia(document.querySelector("video"));
  setTimeout(() => hls.loadSource(query.get("playlist")), query.get("at") - Date.now());
</script>`;

async function setUp(stage) {
  const folder = scratchFolder(stage.network);
  writeFileSync(`${folder}/index.html`, PAGE);
  const site = await stage.site(folder, here("../../node_modules/hls.js/dist"));
  const profile = await stage.profile();
  const join = async (playlist, at) => {
    const page = await open(profile, `${site}/?${new URLSearchParams({ playlist, at })}`);
    await expectMotion(page);
    await page.close();
  };
  return { site, host: profile.host, join };
}

/** Three times that span more than a segment, so that they fall between keyframes. */
const spreadFrom = (first) => [0, 667, 1333].map((later) => first + later);

test("hls.js plays from the origin, joining at the very start or between keyframes", async (t) => {
  const stage = new Stage(t);
  const { join } = await setUp(stage);
  const origin = await stage.origin("--cap", "60Mbit", "--hls");
  const playlist = `http://${origin.host.ip}:7350/hls/stream.m3u8`;
  await join(playlist, origin.began);
  await Promise.all(spreadFrom(Date.now() + 2_000).map((at) => join(playlist, at)));
});

test("hls.js plays from `swarmcast watch`, joining between keyframes", async (t) => {
  const stage = new Stage(t);
  const { site, host, join } = await setUp(stage);
  // With keyframes 2 s apart, three segments from the end happens always to be a good start.
  const origin = await Origin.start(await stage.host(), loadClip(60, 4));
  const flags = ["--http", `${host.ip}:7380`, "--allow-origin", site, "--no-port-mapping"];
  await start(host, ["watch", origin.link, ...flags]);
  const playlist = `http://${host.ip}:7380/stream.m3u8`;
  await Promise.all(spreadFrom(Date.now() + 12_000).map((at) => join(playlist, at)));
});

test("each of the origin's segments decodes by itself, and Android can read its numbers", async (t) => {
  const { host } = await new Stage(t).origin("--cap", "200Mbit", "--hls");
  const get = (name) => download(host, `http://${host.ip}:7350/hls/${name}`);
  const playlist = await eventually(async () => `${await get("stream.m3u8")}`);
  assert(/DISCONTINUITY-SEQUENCE:(\d+)/.exec(playlist)[1] < 2 ** 31, playlist);
  for (const name of playlist.match(/^\S+\.ts$/gm)) {
    const probe = "-v error -select_streams v -show_entries packet=flags -of csv=p=0 -".split(" ");
    const { stdout, stderr } = spawnSync("ffprobe", probe, { input: await get(name) });
    assert.deepEqual([`${stdout}`[0], `${stderr}`], ["K", ""], name);
  }
});
