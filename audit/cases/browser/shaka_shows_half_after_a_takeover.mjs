// The origin is killed just after a keyframe, so the playlist's dates leap by over a second at the takeover.
// From then on Shaka showed only about half of the video. P1, P6. The control is hls.js.
import { PLAYERS, broadcast } from "./hls_rig.mjs";
import { FPS, clip, finish, sleep } from "./rig.mjs";

const [KILLED, FROM, UNTIL] = [32.4, 40, 60];
const { first, url } = await broadcast(clip(), "nginx", ["--repackage"]);
const at = (second) => sleep(first.began + 1000 * second - Date.now());
await at(10);
const players = await Promise.all(["hls.js", "Shaka"].map((name) => PLAYERS[name](url)));
await at(KILLED);
first.process.kill("SIGKILL");
await at(UNTIL + 18);
const [control, shaka] = players.map(({ sightings }) => {
  const seconds = sightings.map((it) => Math.floor(it.frame / FPS)).filter((it) => it >= FROM && it < UNTIL);
  return UNTIL - FROM - new Set(seconds).size;
});
finish(control > 1 ? 2 : Number(shaka > 1), `of 20 later seconds, Shaka showed nothing of ${shaka}, and hls.js of ${control}`);
