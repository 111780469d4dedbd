// With no edge, hls.js and Shaka must go on when their origin is killed, and no player may mind if the standby
// is killed instead. The broadcast is paid, with two renditions, and in the second trial two languages.

import { PLAYERS, broadcast, richClip } from "./hls_rig.mjs";
import { finish, sleep } from "./rig.mjs";

const faults = [];
for (const [victim, names] of [["first", ["hls.js", "Shaka"]], ["second", Object.keys(PLAYERS)]]) {
  const origins = await broadcast(victim === "first" ? richClip(["eng"]) : richClip(), "none", ["--repackage"]);
  await sleep(10_000);
  const players = await Promise.all(names.map(async (name) => [name, await PLAYERS[name](origins.url)]));
  await sleep(20_000);
  const killed = Date.now();
  origins[victim].process.kill("SIGKILL");
  await sleep(40_000);
  for (const [name, { sightings, said, stop }] of players) {
    const before = origins.first.age(sightings.findLast((it) => it.at < killed)?.frame, killed);
    if (!(before < 20)) finish(2, `${name} did not play: ${said}`);
    const steps = sightings.slice(1).map((it, nth) => [it.at - sightings[nth].at, it.frame - sightings[nth].frame]);
    const [freeze, least] = [Math.max(...steps.map((it) => it[0])), Math.min(...steps.map((it) => it[1]))];
    const after = origins.first.age(sightings.at(-1).frame);
    console.log(`${name}, the ${victim} killed: ${after.toFixed(1)} s behind; froze for ${freeze} ms, least step ${least}`);
    if (!(after < 25)) faults.push(`${name} stopped with the ${victim} origin`);
    await stop();
  }
  for (const it of [origins.first, origins.second]) it.process.kill("SIGKILL");
}
finish(Number(faults.length > 0), faults.join("; ") || "every player went on");
