// With no edge, Shaka uses the standby's backup variants though the origin is well. When the standby falls silent, as
// a host that has lost power does, Shaka freezes, and stays that much further behind. P488, P409.
// The control is hls.js on the same broadcast.
import { PLAYERS, broadcast } from "./hls_rig.mjs";
import { clip, finish, sleep } from "./rig.mjs";

const { first, second, url } = await broadcast(clip({ seconds: 130 }), "none", ["--repackage"]);
await sleep(10_000);
const names = ["hls.js", "Shaka"];
const players = await Promise.all(names.map((name) => PLAYERS[name](url)));
const asked = {};
players[1].page.on("response", (it) => {
  const { port, pathname } = new URL(it.url());
  const kind = `${port == second.port ? "standby" : "origin"} ${pathname.split(".").at(-1)} ${it.status()}`;
  asked[kind] = (asked[kind] ?? 0) + 1;
});
await sleep(25_000);
console.log("Shaka's requests before the fault:", asked);
const paused = Date.now();
second.process.kill("SIGSTOP");
await sleep(85_000);
const [control, shaka] = players.map(({ sightings }, nth) => {
  const before = first.age(sightings.findLast((it) => it.at < paused)?.frame, paused);
  if (!(before < 20)) finish(2, `${names[nth]} did not play`);
  const times = [paused, ...sightings.map((it) => it.at).filter((it) => it > paused), Date.now()];
  const freezes = times.slice(1).map((it, step) => it - times[step]);
  const after = first.age(sightings.at(-1).frame);
  console.log(`${names[nth]}: ${before.toFixed(1)} s behind, then ${after.toFixed(1)}; froze for [${freezes.filter((it) => it > 1500)}] ms`);
  return Math.max(...freezes);
});
finish(control > 4000 ? 2 : Number(shaka > 4000), `Shaka froze for ${shaka} ms, and hls.js for ${control}`);
