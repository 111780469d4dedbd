// The first seconds, which a page plays before its core has come.

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { test } from "node:test";
import { DIST, start } from "./rig/broadcast.js";
import { read, until } from "./rig/browser.js";
import { ageOf } from "./rig/clip.js";
import { Nginx } from "./rig/nginx.js";
import { download, eventually } from "./rig/polling.js";
import { Stage, expectMotion } from "./rig/stage.js";

const PAID = ["--repackage", "--require-tickets"];

async function startTracker(origin, host) {
  const [key, address] = [`${origin.data}/key-of-tracker`, `${host.ip}:7351`];
  writeFileSync(key, origin.run("tracker-key", "--for", address), { mode: 0o600 });
  await start(host, ["tracker", origin.link, "--key", key, "--listen", address]);
  const list = () => download(host, `http://${origin.host.ip}:7350/trackers`);
  await eventually(async () => (await list()).includes(address));
}

async function broadcast(stage, { hasEdge, hasTracker, flags = [] }) {
  const host = await stage.host();
  const edge = ["--edge", `http://${host.ip}:8080`, "--edge-budget", "100Mbit"];
  const origin = await stage.origin(
    "--cap",
    "50Mbit",
    "--page",
    DIST,
    ...(hasEdge ? edge : []),
    ...flags,
  );
  if (hasEdge) await Nginx.start(host, readFileSync(`${origin.data}/edge-nginx.conf`, "utf8"));
  if (hasTracker) await startTracker(origin, await stage.host());
  const figures = () => download(origin.host, "http://127.0.0.1:7390/metrics");
  // About four seconds of video.
  await eventually(figures, (text) => /^swarmcast_generations_total (\d+)/m.exec(text)?.[1] >= 32);
  return origin;
}

/** Opens a page whose core does not come until it is `release`d. */
async function visit(profile, url) {
  const page = await profile.newPage();
  page.on("pageerror", (error) => (page.errors ??= []).push(error));
  let hold;
  const core = new Promise((resolve) => (hold = resolve));
  await page.route("**/swarmcast.wasm", hold);
  await page.goto(url, { waitUntil: "commit" });
  return { page, release: async () => (await core).continue() };
}

/** The same once `isSo` in the page. */
async function visitUntil(stage, url, isSo, timeout = 10_000) {
  const made = await visit(await stage.profile(), url);
  await made.page.waitForFunction(isSo, null, { polling: 100, timeout });
  return made;
}

/** In the page: whether it has had some video, and the module to verify that with. */
const hasOpening = () =>
  [/\/edge\//, /opening\.wasm/].every((path) =>
    performance.getEntries().some((it) => path.test(it.name)),
  );

for (const [name, options] of Object.entries({
  "MPEG-TS from an edge": { hasEdge: true },
  "CMAF from the origin's spare cap": { flags: ["--repackage"] },
  "a paid stream": { flags: PAID },
  "a paid stream with a tracker and an edge": { hasEdge: true, hasTracker: true, flags: PAID },
})) {
  test(`${name} plays before the core has come, and the core goes on from there`, async (t) => {
    const stage = new Stage(t);
    const origin = await broadcast(stage, options);
    const ticket = options.flags === PAID ? /ticket=\S+/.exec(origin.run("ticket"))[0] : "";
    const { page, release } = await visitUntil(
      stage,
      `http://${origin.host.ip}:7350/#${ticket}`,
      () => window.sightings?.length >= 2,
    );
    const source = () => page.locator("video").evaluate((it) => it.src);
    const first = await source();
    await release();
    await until(page, ({ received, fetched }) => received > fetched);
    const { sightings, skipped, join } = await expectMotion(page);
    t.diagnostic(`the core's steps took ${join.map(Math.round)} ms, and it skipped ${skipped}`);
    assert.deepEqual([await source(), skipped], [first, 0]);
    assert(sightings.every((it) => ageOf(it, origin.began) < 8));
    const files = await page.evaluate(() => performance.getEntries().map((it) => it.name));
    assert.equal(
      files.some((it) => it.includes("swarmcast-ts.js")),
      !options.flags,
    );
  });
}

test("an opening outlasts its first lease, and a late core goes on from it", async (t) => {
  const stage = new Stage(t);
  const origin = await broadcast(stage, { hasEdge: true });
  // That is eleven seconds of video, and one lease brings eight at most.
  const hasPlayedOn = () => window.sightings?.at(-1)?.frame > window.sightings?.[0]?.frame + 275;
  const { page, release } = await visitUntil(
    stage,
    `http://${origin.host.ip}:7350/`,
    hasPlayedOn,
    20_000,
  );
  await release();
  await until(page, ({ received, fetched }) => received > fetched);
  assert.equal((await expectMotion(page)).skipped, 0);
});

test("an opening that another key has signed is not shown", async (t) => {
  const stage = new Stage(t);
  const [origin, other] = [await broadcast(stage, { hasEdge: true }), await stage.origin()];
  const link = `${other.link.split("@")[0]}@${origin.link.split("@")[1]}`;
  const { page, release } = await visitUntil(stage, `${await stage.site()}/#${link}`, hasOpening);
  await release();
  await until(page, ({ state, played }) => state === "bad-link" || played > 0);
  const { played, sightings } = await read(page);
  assert.deepEqual([played, sightings], [0, []]);
});
