// ffmpeg sits through a break of 40 s on the HLS of `watch`. Others open it 8 s before the break ends, and are shown
// video from before it. P2, P418. The first is the control: it must show the second half.
import { PLAYERS, localHls } from "./hls_rig.mjs";
import { FPS, Origin, clip, finish, framesOf, sleep } from "./rig.mjs";

const [LEAVES, RETURNS] = [28, 68];
const origin = await Origin.start(["--repackage"], framesOf(clip()));
origin.edit = (packets, nth) => (nth >= LEAVES * FPS && nth < RETURNS * FPS ? [] : packets);
const at = (second) => sleep(origin.began + 1000 * second - Date.now());
const open = (url, names) => Promise.all(names.map(async (name) => ({ name, url, player: await PLAYERS[name](url) })));
const address = localHls(origin, 7400);
await at(10);
const followers = await open(address, ["ffmpeg"]);
await at(RETURNS - 8);
const newcomers = await open(address, ["hls.js", "VLC"]);
await at(RETURNS + 35);
for (const it of [...followers, ...newcomers]) {
  [it.first, it.last] = [0, -1].map((nth) => it.player.sightings.filter(({ frame }) => frame).at(nth)?.frame / FPS);
  const words = it.last > RETURNS + 5 ? "" : it.player.said.trim().split("\n").at(-1);
  console.log(`${it.name} on ${it.url} showed seconds ${it.first} to ${it.last}. ${words}`);
}
if (!followers.every(({ last }) => last > RETURNS + 5)) finish(2, "a player that sat through the break stopped");
const wrong = newcomers.filter(({ first, last }) => !(first >= RETURNS && last > RETURNS + 5));
finish(Number(wrong.length > 0), `${wrong.length} of ${newcomers.length} newcomers showed old video, or none`);
