// Players are to go on through a takeover. On /hls/stream.m3u8 behind our nginx, Shaka and GStreamer stand still for 20 s and more.
// The standby's playlist begins three numbers further on for each second that the first origin ran, which those players take for
// six seconds of video each, and it has none of the segments that they were about to fetch.
// Control: the same players on /hls/master.m3u8 of the same broadcast.
import { spawn } from "node:child_process";
import { readFileSync } from "node:fs";
import { Nginx } from "../../../web/test/rig/nginx.js";
import { PLAYERS } from "../browser/hls_rig.mjs";
import { IP, Origin, clip, finish, framesOf, play, sleep } from "../browser/rig.mjs";

const [MOST_STILL_S, AFTER_S] = [15, Number(process.env.AFTER_S ?? 45)];
const frames = framesOf(clip());
const flags = ["--hls", "--cap", "200Mbit", "--edge", `http://${IP}:8081`, "--edge-budget", "1Gbit", "--hls-outside-budget"];
const first = await Origin.start([...flags, "--standby", `${IP}:7370`]);
const second = await Origin.start([...flags, "--standby-for", `${IP}:${first.port}`, "--key", `${first.data}/key`]);
const began = Date.now();
for (const origin of [first, second]) play(frames, Object.assign(origin, { began }));
await Nginx.start({ spawn, network: { onClose() {} } }, readFileSync(`${first.data}/edge-nginx.conf`, "utf8"));
await sleep(10_000);
const runs = [];
for (const playlist of ["master", "stream"]) {
  for (const name of ["Shaka", "GStreamer"]) runs.push({ playlist, name, player: await PLAYERS[name](`http://${IP}:8081/hls/${playlist}.m3u8`) });
}
await sleep(1000 * (process.env.BEFORE_S ?? 30));
const killed = Date.now();
if (runs.some(({ player }) => !(player.sightings.at(-1)?.at > killed - 5000))) finish(2, "a player was not playing before the fault");
first.process.kill("SIGKILL");
await sleep(1000 * AFTER_S);
for (const run of runs) {
  const times = [killed, ...run.player.sightings.map((it) => it.at).filter((at) => at > killed), Date.now()];
  run.still = Math.max(...times.slice(1).map((at, nth) => (at - times[nth]) / 1000));
  const shown = new Set(run.player.sightings.filter((it) => it.at > killed).map((it) => Math.floor(it.frame / 25))).size;
  console.log(`${run.name} on ${run.playlist}.m3u8 stood still for ${run.still.toFixed(1)} s, and showed ${shown} of the ${AFTER_S} s after the takeover`);
}
const stopped = runs.filter((it) => it.still > MOST_STILL_S);
if (stopped.some((it) => it.playlist === "master")) finish(2, "a control stood still");
finish(stopped.length ? 1 : 0, `${stopped.length} of 2 low-latency players stood still for over ${MOST_STILL_S} s`);
