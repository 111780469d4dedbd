// Six stock players watch a paid broadcast by HLS, and must go on when its origin is killed.
// One broadcast has two renditions and two languages, behind our nginx. The other is plain MPEG-TS, behind
// a Varnish that checks nothing. CACHES=varnish,nginx swaps the two.

import { PLAYERS, broadcast, richClip } from "./hls_rig.mjs";
import { FPS, clip, finish, sleep } from "./rig.mjs";

const faults = [];

async function trial(path, cache, flags) {
  const { first, second, url } = await broadcast(path, cache, flags);
  await sleep(10_000);
  const players = await Promise.all(Object.entries(PLAYERS).map(async ([name, start]) => [name, await start(url)]));
  await sleep(45_000);
  const killed = Date.now();
  first.process.kill("SIGKILL");
  await sleep(40_000);
  for (const [name, { sightings, said, stop }] of players) {
    const steps = sightings.slice(1).map((it, nth) => [it.at - sightings[nth].at, it.frame - sightings[nth].frame]);
    const [freeze, skip] = [0, 1].map((nth) => Math.max(...steps.map((it) => it[nth])));
    const before = first.age(sightings.findLast((it) => it.at < killed)?.frame, killed);
    const after = first.age(sightings.at(-1)?.frame);
    console.log(
      `${name}, ${cache}: ${before.toFixed(1)} s behind, and then ${after.toFixed(1)}; ` +
        `froze for ${freeze} ms, skipped ${skip / FPS} s`,
    );
    if (!(before < 20 && after < 25)) faults.push(`${name} behind ${cache}: ${said.slice(-600)}`);
    else if (process.env.VERBOSE) console.log(said.slice(-1500));
    await stop();
  }
  second.process.kill();
}

const caches = (process.env.CACHES ?? "nginx,varnish").split(",");
await trial(richClip(), caches[0], ["--repackage"]);
if (caches[1]) await trial(clip(), caches[1]);
finish(Number(faults.length > 0), faults.join("\n") || "every player played, before and after");
