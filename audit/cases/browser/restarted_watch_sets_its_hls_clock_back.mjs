// `watch` is killed and started again at once on its port. Its new segments' timestamps begin again at 1 s, and its
// playlist shows no discontinuity, so hls.js, Chromium and VLC stand still or fail. P418, RFC 8216 6.2.1.
// The stream is CMAF, as from any encoder. In the control the same players' `watch` is paused for 6 s instead.
import { spawn } from "node:child_process";
import { PLAYERS } from "./hls_rig.mjs";
import { FPS, IP, Origin, SWARMCAST, clip, finish, framesOf, sleep } from "./rig.mjs";

const origin = await Origin.start(["--repackage"], framesOf(clip()));
const at = (second) => sleep(origin.began + 1000 * second - Date.now());
function watch(port) {
  const flags = ["--no-port-mapping", "--http", `${IP}:${port}`, "--allow-origin", `http://${IP}`];
  return spawn(SWARMCAST, ["watch", origin.link, ...flags], { stdio: "ignore" });
}
const [control, restarted] = [watch(7400), watch(7401)];
const trials = ["hls.js", "Chromium", "VLC"].flatMap((name) => [{ name, port: 7400, isControl: true }, { name, port: 7401 }]);
await at(8);
for (const it of trials) it.player = await PLAYERS[it.name](`http://${IP}:${it.port}/stream.m3u8`);
await at(41.5);
control.kill("SIGSTOP");
restarted.once("exit", () => watch(7401)).kill("SIGKILL");
await at(47.5);
control.kill("SIGCONT");
await at(75);
for (const it of trials) {
  const { sightings, said } = it.player;
  if (!sightings.some(({ frame }) => frame > 30 * FPS)) finish(2, `${it.name} was not playing before the fault`);
  it.wentOn = sightings.at(-1).frame > 55 * FPS;
  const words = it.wentOn ? "" : said.trim().split("\n").at(-1).slice(0, 100);
  console.log(`${it.name}, ${it.isControl ? "paused" : "restarted"}: at 75 s it showed second ${sightings.at(-1).frame / FPS}. ${words}`);
}
const stopped = trials.filter((it) => !it.wentOn);
if (stopped.some((it) => it.isControl)) finish(2, "a control stopped");
finish(Number(stopped.length > 0), `${stopped.length} of 3 players had not moved 30 s after the restart`);
