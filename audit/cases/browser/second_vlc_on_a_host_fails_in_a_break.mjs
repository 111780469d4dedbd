// VLC sits through a break on the HLS of `watch`. A second VLC on the same host must not be taken for the first, or it
// is told of segments that are too old, is refused them, and gives up. P41. The first is the control.
import { PLAYERS, localHls } from "./hls_rig.mjs";
import { FPS, Origin, clip, finish, framesOf, sleep } from "./rig.mjs";

const [LEAVES, RETURNS] = [20, 75];
const origin = await Origin.start(["--repackage"], framesOf(clip()));
origin.edit = (packets, nth) => (nth >= LEAVES * FPS && nth < RETURNS * FPS ? [] : packets);
const at = (second) => sleep(origin.began + 1000 * second - Date.now());
const url = localHls(origin, 7400);
const players = await Promise.all([10, 35].map((second) => at(second).then(() => PLAYERS.VLC(url))));
await at(RETURNS + 20);
const [control, wentOn] = players.map(({ sightings }) => sightings.at(-1)?.frame > RETURNS * FPS);
finish(control ? Number(!wentOn) : 2, `the second half was shown by the first: ${control}, by the second: ${wentOn}`);
