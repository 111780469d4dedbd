// With no edge, the origin of a broadcast in English and French is killed. Shaka must not turn to French, as it does
// on its way to a backup. The controls are hls.js, and that both play until then.
import { PLAYERS, broadcast, richClip } from "./hls_rig.mjs";
import { finish, sleep } from "./rig.mjs";

const { first, url } = await broadcast(richClip(), "none", ["--repackage"]);
await sleep(10_000);
const players = await Promise.all(["hls.js", "Shaka"].map((name) => PLAYERS[name](url)));
const sounds = players.map(({ page }) => {
  const tracks = [];
  page.on("request", (it) => tracks.push(.../\/a0_\d+(?=-.*\.ts)/.exec(it.url()) ?? []));
  return tracks;
});
await sleep(first.began + 32_400 - Date.now());
if (!players.every((it) => first.age(it.sightings.at(-1)?.frame) < 25)) finish(2, "a player stopped");
first.process.kill("SIGKILL");
await sleep(70_000);
const [control, shaka] = sounds.map((tracks) => tracks.filter((it) => it !== tracks[0]).length);
finish(control ? 2 : Number(shaka > 0), `Shaka fetched ${shaka} segments of the other language, and hls.js ${control}`);
