// Shaka is opened on the HLS of `watch` 40 s before a break ends. Its request is held, and it gives up after 20 s.
// The control is hls.js, which is given placeholders. P41, P108.
import { PLAYERS, localHls } from "./hls_rig.mjs";
import { FPS, Origin, clip, finish, framesOf, sleep } from "./rig.mjs";

const [LEAVES, RETURNS] = [10, 62];
const origin = await Origin.start(["--repackage"], framesOf(clip()));
origin.edit = (packets, nth) => (nth >= LEAVES * FPS && nth < RETURNS * FPS ? [] : packets);
const at = (second) => sleep(origin.began + 1000 * second - Date.now());
const urls = [7400, 7401].map((port) => localHls(origin, port));
await at(RETURNS - 40);
const players = await Promise.all(["hls.js", "Shaka"].map((name, nth) => PLAYERS[name](urls[nth])));
await at(RETURNS + 20);
const [control, wentOn] = players.map(({ sightings }) => sightings.at(-1)?.frame > RETURNS * FPS);
finish(control ? Number(!wentOn) : 2, `the second half was shown by hls.js: ${control}, by Shaka: ${wentOn}`);
