// hls.js is opened on the HLS of `watch` 80 s before a break ends. There is no fresh segment to list, so its request was
// held. It gave up after a minute, and never showed the second half. The control is ffmpeg, which waits. P41, P108.
import { PLAYERS, localHls } from "./hls_rig.mjs";
import { FPS, Origin, clip, finish, framesOf, sleep } from "./rig.mjs";

const [LEAVES, RETURNS] = [10, 102];
const origin = await Origin.start(["--repackage"], framesOf(clip()));
origin.edit = (packets, nth) => (nth >= LEAVES * FPS && nth < RETURNS * FPS ? [] : packets);
const at = (second) => sleep(origin.began + 1000 * second - Date.now());
const url = localHls(origin, 7400);
await at(RETURNS - 80);
const players = await Promise.all(["ffmpeg", "hls.js"].map((name) => PLAYERS[name](url)));
await at(RETURNS + 25);
const [control, wentOn] = players.map(({ sightings }) => sightings.at(-1)?.frame > RETURNS * FPS);
finish(control ? Number(!wentOn) : 2, `the second half was shown by ffmpeg: ${control}, by hls.js: ${wentOn}`);
