// Chromium's own player must go on when the origin is killed a third of a second into a segment, which is then
// listed as it is. It comes through our nginx, and through Varnish. The control is hls.js.

import { PLAYERS, broadcast, richClip } from "./hls_rig.mjs";
import { finish, sleep } from "./rig.mjs";

const stopped = [];
for (const cache of ["nginx", "varnish"]) {
  const { first, second, url } = await broadcast(richClip(), cache, ["--repackage"]);
  await sleep(10_000);
  const [control, player] = [await PLAYERS["hls.js"](url), await PLAYERS.Chromium(url)];
  await sleep(first.began + 22_450 - Date.now());
  first.process.kill("SIGKILL");
  await sleep(22_000);
  const [usual, age] = [control, player].map((it) => first.age(it.sightings.at(-1)?.frame));
  console.log(`${cache}: hls.js is ${usual.toFixed(1)} s behind, and Chromium ${age.toFixed(1)}: ${player.said}`);
  if (!(usual < 18)) finish(2, `hls.js stopped: ${control.said}`);
  if (!(age < 18)) stopped.push(cache);
  await Promise.all([control.stop(), player.stop()]);
  second.process.kill();
}
finish(Number(stopped.length > 0), `Chromium stopped behind ${stopped.join(" and ") || "neither cache"}`);
