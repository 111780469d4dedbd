// The encoder is away for 90 s. Every player of the origin's HLS must show the second half (P41), with --rewind and
// without. The control is hls.js.
import { PLAYERS } from "./hls_rig.mjs";
import { FPS, IP, Origin, clip, finish, framesOf, sleep } from "./rig.mjs";

const [AWAY, BACK] = [30, Number(process.env.BACK ?? 120)];
const names = process.env.PLAYERS?.split(",") ?? Object.keys(PLAYERS);
const frames = framesOf(clip());
async function trial(flags) {
  const origin = await Origin.start(["--repackage", "--hls", "--cap", "200Mbit", ...flags], frames);
  origin.edit = (packets, nth) => (nth >= AWAY * FPS && nth < BACK * FPS ? [] : packets);
  const at = (second) => sleep(origin.began + 1000 * second - Date.now());
  await at(10);
  const players = await Promise.all(names.map((name) => PLAYERS[name](`http://${IP}:${origin.port}/hls/master.m3u8`)));
  await at(BACK + 30);
  return players.flatMap(({ sightings, said }, nth) => {
    if (!sightings.length) finish(2, `${names[nth]} never started`);
    const last = sightings.at(-1).frame / FPS;
    const hasStopped = last < BACK + 10;
    console.log(`[${flags}] ${names[nth]} got to second ${last}. ${hasStopped ? said.trim().slice(-400) : ""}`);
    return hasStopped ? [names[nth]] : [];
  });
}
const stopped = (await Promise.all([[], ["--rewind", "1h"]].map(trial))).flat();
finish(stopped.includes("hls.js") ? 2 : Number(stopped.length > 0), `[${stopped}] never showed the second half`);
