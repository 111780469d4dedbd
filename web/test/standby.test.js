// Two real origins on one feed, with tabs in the swarm and a tab that has only the edge.

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { DIST, Origin, scratchFolder } from "./rig/broadcast.js";
import { read, until } from "./rig/browser.js";
import { ageOf, loadClip } from "./rig/clip.js";
import { here } from "./rig/network.js";
import { Nginx } from "./rig/nginx.js";
import { keepOnOneCore } from "./rig/one-core.js";
import { Stage, expectMotion } from "./rig/stage.js";

const OFFICE = { blocks_udp: true };

async function pair(stage, more = ["--cap", "10Mbit"]) {
  const [first, second, edge] = [await stage.host(), await stage.host(), await stage.host()];
  const flags = ["--edge", `http://${edge.ip}:8080`, "--edge-budget", "30Mbit", ...more];
  const clip = loadClip(120);
  const primary = await Origin.start(first, clip, [...flags, "--standby", `${second.ip}:7350`]);
  const ofStandby = ["--standby-for", `${first.ip}:7350`, "--key", `${primary.data}/key`];
  const standby = await Origin.start(second, clip, [...flags, ...ofStandby], primary.began);
  keepOnOneCore([stage.network.routerPid, primary.process.pid, standby.process.pid]);
  assert.equal(standby.link, primary.link);
  await Nginx.start(edge, readFileSync(`${standby.data}/edge-nginx.conf`, "utf8"));
  return { primary, standby, url: `${await stage.site()}/#${primary.link}`, edge };
}

const takeovers = (origin) => origin.process.log.filter((it) => /now broadcasting/.test(it)).length;

/** Waits for video made after `moment`, and gives the longest that the picture has stood still since. */
async function freezeAfter(moment, page, origin) {
  const isNew = (it) => it.at - 1000 * ageOf(it, origin.began) > moment + 4000;
  await until(page, ({ sightings }) => sightings.some(isNew));
  const { sightings } = await expectMotion(page);
  assert(sightings.every((it) => ageOf(it, origin.began) < 8));
  const gaps = sightings.map(({ at }, nth) => (at > moment ? at - sightings[nth - 1].at : 0));
  return Math.max(...gaps);
}

test("when the origin's link goes dead, pictures move again and newcomers get in", async (t) => {
  const stage = new Stage(t);
  const { primary, standby, url } = await pair(stage);
  const tabs = [await stage.visit(url), await stage.visit(url)];
  const office = await stage.visit(url, OFFICE);
  await Promise.all([...tabs, office].map(expectMotion));
  await sleep(6000);
  assert.deepEqual([takeovers(primary), takeovers(standby)], [1, 0]);

  const lost = Date.now();
  await primary.host.setCut(true);
  const freezes = await Promise.all([...tabs, office].map((it) => freezeAfter(lost, it, primary)));
  t.diagnostic(`two tabs and an office froze for ${freezes} ms`);
  assert(Math.max(...freezes.slice(0, 2)) <= 3000 && freezes[2] <= 8000, `${freezes}`);
  const newcomers = [await stage.visit(url), await stage.visit(url, OFFICE)];
  await Promise.all(newcomers.map(expectMotion));

  // It has gone on broadcasting to nobody, and must give way without disturbing anyone.
  const healed = Date.now();
  await primary.host.setCut(false);
  for (const page of [...tabs, office, ...newcomers]) await freezeAfter(healed, page, primary);
  assert(primary.process.log.some((line) => /has taken over/.test(line)));
  assert.deepEqual([takeovers(primary), takeovers(standby)], [1, 1]);
  for (const { host } of [primary, standby]) assert((await host.traffic()).peak <= 10e6 / 8);
});

test("a page whose origin dies while the core is on its way gets that from the standby", async (t) => {
  const stage = new Stage(t);
  const { primary } = await pair(stage, ["--cap", "10Mbit", "--page", DIST]);
  const [page, own] = [await (await stage.profile()).newPage(), `http://${primary.host.ip}:7350/`];
  const core = new Promise((resolve) => page.route(`${own}swarmcast.wasm`, resolve));
  await page.route("**/swarmcast-opening.wasm", (route) => route.abort());
  await page.goto(own, { waitUntil: "commit" });
  await page.waitForFunction(() => customElements.get("swarmcast-player"));
  await primary.crash();
  await (await core).continue();
  await expectMotion(page);
});

test("a page that allows no peers finds a standby that took over before it came", async (t) => {
  const stage = new Stage(t);
  const { primary, standby, url } = await pair(stage);
  await expectMotion(await stage.visit(url));
  await primary.host.setCut(true);
  while (takeovers(standby) === 0) await sleep(100, undefined, { signal: t.signal });
  await expectMotion(await stage.visit(url.replace("/#", "/?peers=none#")));
});

test("when the two origins cannot hear each other, they change places at most once", async (t) => {
  const stage = new Stage(t);
  const { primary, standby, url } = await pair(stage);
  const tabs = [await stage.visit(url), await stage.visit(url)];
  await Promise.all(tabs.map(expectMotion));
  await sleep(6000);

  const parted = Date.now();
  await primary.host.partFrom(standby.host);
  await sleep(8000);
  await primary.host.partFrom(null);
  const healed = Date.now();
  await Promise.all(tabs.map((page) => freezeAfter(healed, page, primary)));
  const freezes = await Promise.all(tabs.map((page) => freezeAfter(parted, page, primary)));
  t.diagnostic(`two tabs froze for ${freezes} ms`);
  assert(Math.max(...freezes) <= 3000, `${freezes}`);
  assert.deepEqual([takeovers(primary), takeovers(standby)], [1, 1]);
  for (const page of tabs) assert.equal((await read(page)).state, "live");
});

test("stock hls.js plays on through nginx when the origin's link goes dead", async (t) => {
  const stage = new Stage(t);
  const { primary, edge } = await pair(stage, ["--cap", "20Mbit", "--hls", "--hls-outside-budget"]);
  const folder = scratchFolder(stage.network);
  writeFileSync(
    `${folder}/index.html`,
    `<video muted autoplay></video><script src="hls.min.js"></script><script>
       const hls = new Hls();
       hls.attachMedia(document.querySelector("video"));
       hls.loadSource("http://${edge.ip}:8080/hls/stream.m3u8");
     </script>`,
  );
  const site = await stage.site(folder, here("../../node_modules/hls.js/dist"));
  const page = await stage.visit(`${site}/`, OFFICE);
  await expectMotion(page);

  const lost = Date.now();
  await primary.host.setCut(true);
  const isNew = (it) => it.at - 1000 * ageOf(it, primary.began) > lost + 4000;
  const { sightings } = await until(page, (seen) => seen.sightings.some(isNew));
  t.diagnostic(`new video came after ${sightings.find(isNew).at - lost} ms`);
  await expectMotion(page);
});
