// With no edge, VLC should go on at the standby when its origin is killed. The control is hls.js.

import { PLAYERS, broadcast } from "./hls_rig.mjs";
import { clip, finish, sleep } from "./rig.mjs";

const { first, url } = await broadcast(clip(), "none");
await sleep(10_000);
const players = [await PLAYERS["hls.js"](url), await PLAYERS.VLC(url)];
const ages = () => players.map((it) => first.age(it.sightings.at(-1)?.frame));
await sleep(20_000);
if (!ages().every((it) => it < 20)) finish(2, `they did not play: ${ages()}`);
first.process.kill("SIGKILL");
await sleep(40_000);
const [control, age] = ages();
if (!(control < 25)) finish(2, "hls.js stopped");
finish(Number(!(age < 25)), `VLC is ${age.toFixed(1)} s behind`);
