// The three modes of consent, judged by a packet capture on the viewer's own machine.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { SWARMCAST, start } from "./rig/broadcast.js";
import { open, until } from "./rig/browser.js";
import { here } from "./rig/network.js";
import { Stage, expectMotion } from "./rig/stage.js";

/** Starts a capture. Returns a function that ends it, and gives each protocol and party seen. */
async function capture(host) {
  const child = host.spawn("python3", [here("capture.py")]);
  const lines = createInterface(child.stdout);
  const seen = [];
  lines.on("line", (line) => seen.push(line));
  await once(lines, "line");
  return async () => {
    child.kill();
    await once(lines, "close");
    return seen.slice(1).sort();
  };
}

const setPeers = (page, mode) =>
  page.locator("swarmcast-player").evaluate((it, mode) => it.setAttribute("peers", mode), mode);

/** The longest time in ms between two looks at the screen, which are 200 ms apart while it moves. */
function longestGap({ sightings }, since) {
  const times = sightings.map(({ at }) => at).filter((at) => at > since - 500);
  return Math.max(...times.slice(1).map((at, nth) => at - times[nth]));
}

test("with no peers a viewer talks only to the origin, and consent can change on air", async (t) => {
  const stage = new Stage(t);
  const origin = await stage.origin("--cap", "30Mbit");
  const site = await stage.site();
  const [byOrigin, bySite] = [origin.host.ip, new URL(site).hostname].map((ip) => `tcp ${ip}`);
  const sharer = await stage.host();
  await start(sharer, ["watch", origin.link]);
  await expectMotion(await stage.visit(`${site}/#${origin.link}`));

  const [profile, appHost] = [await stage.profile(), await stage.host()];
  const [pageTalkedTo, appTalkedTo] = [await capture(profile.host), await capture(appHost)];
  await profile.addInitScript(() => {
    window.connections = [];
    window.RTCPeerConnection = class extends RTCPeerConnection {
      constructor(...details) {
        connections.push(super(...details));
      }
    };
  });
  const page = await open(profile, `${site}/?peers=none#${origin.link}`);
  const app = appHost.spawn(SWARMCAST, ["watch", origin.link, "--peers", "none", "--output", "-"]);
  let appBytes = 0;
  app.stdout.on("data", (bytes) => (appBytes += bytes.length));
  await expectMotion(page);
  // A newcomer would be sent to them, if a tracker knew of them.
  await start(await stage.host(), ["watch", origin.link]);
  const alone = await until(page, (it) => it.sightings.length > 40 && appBytes > 1_000_000);
  // Whatever page is open, Chromium looks up its maker's names, and looks for televisions by multicast.
  const isBrowsersOwn = (party) => /^dns | (224|239)\.| ff02:/.test(party);
  const parties = (await pageTalkedTo()).filter((party) => !isBrowsersOwn(party));
  assert.deepEqual(parties, [byOrigin, bySite].sort());
  assert.deepEqual(await appTalkedTo(), [byOrigin]);
  assert.equal(await page.evaluate(() => connections.length), 0);
  assert(alone.state === "live" && alone.fetched > 0 && !alone.canUpload);
  assert(!(await page.getByText("pass the video on").isVisible()));
  app.kill();

  const [agreed, tookFrom] = [Date.now(), await capture(profile.host)];
  await setPeers(page, "take");
  const taking = await until(page, (it) => it.received - it.fetched > 1_000_000 && it.parents > 1);
  assert((await tookFrom()).includes(`udp ${sharer.ip}`));
  assert(taking.forwarded === 0 && !taking.canUpload);
  await setPeers(page, "share");
  await page.getByText(/pass the video on|Uploading/).waitFor();
  const sharing = await expectMotion(page);
  assert.equal(sharing.skipped, alone.skipped);

  const withdrew = Date.now();
  await setPeers(page, "none");
  await page.waitForFunction(() => connections.every((it) => it.signalingState === "closed"));
  const made = await page.evaluate(() => connections.length);
  await until(page, (it) => it.fetched > sharing.fetched + 1_000_000 && it.parents === 0);
  const left = await expectMotion(page);
  assert.equal(await page.evaluate(() => connections.length), made);
  const gaps = [longestGap(sharing, agreed), longestGap(left, withdrew)];
  t.diagnostic(`longest gaps: ${gaps[0]} ms on agreeing, ${gaps[1]} ms on withdrawing`);
  t.diagnostic(`skipped on withdrawing: ${left.skipped - sharing.skipped}`);
});

test("a page whose network blocks UDP does not say that it will pass the video on", async (t) => {
  const stage = new Stage(t);
  const origin = await stage.origin("--cap", "30Mbit");
  const page = await stage.visit(`${await stage.site()}/#${origin.link}`, { blocks_udp: true });
  await expectMotion(page);
  assert.equal(await page.locator(".uploading").textContent(), "Not uploading at the moment");
});

test("consent that a script withdrew, the sound and a pause outlast a restart of the element", async (t) => {
  const stage = new Stage(t);
  const origin = await stage.origin("--cap", "30Mbit");
  const page = await stage.visit(`${await stage.site()}/#${origin.link}`);
  await expectMotion(page);
  const element = page.locator("swarmcast-player");
  const modes = await element.evaluate((it) => {
    const [first, modes] = [it.player, []];
    first.peers = "take";
    it.setAttribute("ticket", "");
    modes.push(it.player.peers);
    // A site may have kept the first player.
    first.peers = "none";
    it.parentNode.append(it);
    return [...modes, it.player.peers];
  });
  assert.deepEqual(modes, ["take", "none"]);

  await until(page, ({ state }) => state === "live");
  await page.locator("video").evaluate((it) => ((it.muted = true), it.pause()));
  await until(page, ({ state }) => state === "paused");
  await element.evaluate((it) => it.parentNode.append(it));
  const { muted } = await until(page, ({ state, played }) => state === "paused" && played > 0);
  assert(muted);
});
