// The origin is killed, and for 60 s its port drops each caller and notes when. Chromium delays each WebSocket
// by up to 5 s once many have failed, so it can miss the origin's return for over "a few seconds", taken as 5.
// Control: its first eight tries.
import { createServer } from "node:net";
import { ELEMENT, IP, Origin, chromium, clip, finish, framesOf, site, sleep } from "./rig.mjs";

const origin = await Origin.start([], framesOf(clip()));
const page = await (await chromium()).open(`${site({ "/a.html": ELEMENT(origin.link, "muted") })}/a.html`);
await page.live();
origin.process.kill("SIGKILL");
await sleep(500);
const tries = [];
createServer((socket) => socket.on("error", () => {}).once("data", () => {
  tries.push(Date.now() / 1000);
  socket.resetAndDestroy();
})).listen(origin.port, IP);
await sleep(60_000);
const waits = [...tries.slice(1), Date.now() / 1000].map((it, nth) => it - tries[nth]);
if (tries.length < 8 || Math.max(...waits.slice(0, 7)) > 5) finish(2, `its first waits were long too: ${waits}`);
const longest = Math.max(...waits);
finish(longest > 5 ? 1 : 0, `it waited up to ${longest.toFixed(1)} s between tries`);
