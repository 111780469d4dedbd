// No fault at all, and keyframes 2 s apart, as advised. The HLS of `watch` and of apps has segments of 1 s, so every
// other one has no keyframe. Shaka, the player of Chromecast and of many televisions, shows nothing of those, and
// nothing is reported. P1, P6. The control is Shaka on the origin's own HLS.
import { spawn } from "node:child_process";
import { PLAYERS } from "./hls_rig.mjs";
import { FPS, IP, Origin, SWARMCAST, clip, finish, framesOf, sleep } from "./rig.mjs";

const origin = await Origin.start(["--repackage", "--hls"], framesOf(clip()));
const flags = ["--no-port-mapping", "--http", `${IP}:7400`, "--allow-origin", `http://${IP}`];
spawn(SWARMCAST, ["watch", origin.link, ...flags], { stdio: "ignore" });
await sleep(10_000);
const urls = [`http://${IP}:${origin.port}/hls/master.m3u8`, `http://${IP}:7400/stream.m3u8`];
const players = await Promise.all(urls.map((url) => PLAYERS.Shaka(url)));
await sleep(35_000);
const [control, local] = players.map(({ sightings }, nth) => {
  if (sightings.length < 40) finish(2, `${urls[nth]} did not play`);
  const late = sightings.filter(({ frame }) => frame % (2 * FPS) > FPS + 2).length;
  console.log(`${urls[nth]}: ${late} of ${sightings.length} pictures seen were from the second half of a group`);
  return late / sightings.length;
});
finish(control < 0.3 ? 2 : Number(local < 0.15), `${Math.round(100 * local)}% of pictures were, against ${Math.round(100 * control)}%`);
