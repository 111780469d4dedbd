// What televisions' Chromiums take and give at 8 Mbit/s, on lines that lose packets.
// One is fed by three apps. Or three of them share an origin that can send two copies.

import { execFileSync } from "node:child_process";
import { setTimeout as sleep } from "node:timers/promises";
import { Origin, SWARMCAST } from "./rig/broadcast.js";
import { FRAMES_PER_S, clipPath, splitFrames } from "./rig/clip.js";
import { ENGINES, ReportingSite } from "./rig/engines.js";
import { Stage } from "./rig/stage.js";

const [SETTLING_S, MEASURED_S] = [15, 20];
/** The test pattern needs noise to fill 8 Mbit/s. */
const ENCODING = `-v error -i ${clipPath(120)} -t 55 -vf noise=alls=12:allf=t -c:a copy -c:v libx264
  -preset superfast -tune zerolatency -g 50 -sc_threshold 0 -b:v 8M -maxrate 8M -bufsize 4M -f mpegts -`;
const frames = splitFrames(execFileSync("ffmpeg", ENCODING.split(/\s+/), { maxBuffer: 1e8 }));

function describe({ looks }, since) {
  const [first, last] = [looks.find(({ at }) => at >= since), looks.at(-1)];
  const gain = (name) => last[name] - first[name];
  const rate = (name) => ((8 * gain(name)) / gain("at") / 1000).toFixed(1);
  const shown = gain("frame") / FRAMES_PER_S / (gain("at") / 1000);
  return `${last.state}: in ${rate("received")} from ${last.parents} (${rate("fetched")} by HTTP), out ${rate("forwarded")} to ${last.children}, ${gain("skipped")} skipped of ${gain("played") + gain("skipped")}, at ${shown.toFixed(2)} of real time`;
}

async function measure(engine, loss, apps, televisions) {
  const stage = new Stage({ after() {} });
  const line = { delay_ms: 10, loss, kbps: 30_000, filters: true };
  const host = await stage.host({ delay_ms: 10, loss });
  const origin = await Origin.start(host, frames, ["--cap", "25Mbit", "--repackage"]);
  for (let nth = 0; nth < apps; nth++) {
    const command = ["watch", origin.link, "--output", "/dev/null", "--no-port-mapping"];
    (await stage.host(line)).spawn(SWARMCAST, command, { stdio: "ignore" });
  }
  const [site, screens] = [await ReportingSite.start(stage), []];
  for (let nth = 0; nth < televisions; nth++) {
    await sleep(4000);
    screens.push(await site.watch(ENGINES[engine], origin.link, { line }));
  }
  await sleep(1000 * SETTLING_S);
  const since = Date.now();
  await sleep(1000 * MEASURED_S);
  console.log(`${engine}, ${100 * loss}% loss, ${apps} apps. In Mbit/s:`);
  screens.forEach((it) => console.log(`  ${describe(it, since)}`));
  await stage.network.close();
}

for (const engine of process.argv.slice(2)) {
  for (const loss of [0.01, 0.05]) {
    await measure(engine, loss, 3, 1);
    await measure(engine, loss, 0, 3);
  }
}
process.exit();
