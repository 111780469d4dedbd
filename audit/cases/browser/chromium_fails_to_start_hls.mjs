// Chromium's own player failed most of its starts on --hls when the link was very fast. This starts it many
// times on loopback, at both addresses of a free stream. Half of the starts come 0.7 s late, by when it has loaded
// all that is listed, as on such a link. The control is hls.js.

import { PLAYERS } from "./hls_rig.mjs";
import { IP, Origin, clip, finish, framesOf, sleep } from "./rig.mjs";

const origin = await Origin.start(["--hls", "--cap", "500Mbit"], framesOf(clip()));
await sleep(12_000);

async function failures(name, file, rounds) {
  const failed = [];
  const start = async (delay) => {
    await sleep(delay);
    const player = await PLAYERS[name](`http://${IP}:${origin.port}/hls/${file}`, delay % 1000 ? "?700" : "");
    await sleep(8000);
    if (!(player.sightings.at(-1)?.frame > player.sightings[0]?.frame + 50) || /ERROR/.test(player.said)) {
      failed.push(`${delay}: ${player.said}`);
    }
    await player.stop();
  };
  for (let round = 0; round < rounds; round += 1) await Promise.all([0, 500, 1000, 1500].map(start));
  console.log(`${name} failed ${failed.length} of ${4 * rounds} starts on ${file}: ${[...new Set(failed)]}`);
  return failed.length;
}

if (await failures("hls.js", "master.m3u8", 1)) finish(2, "the control failed");
const failed = (await failures("Chromium", "master.m3u8", 6)) + (await failures("Chromium", "stream.m3u8", 6));
finish(Number(failed > 0), `${failed} starts failed`);
