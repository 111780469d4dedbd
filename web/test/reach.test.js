// Tabs behind the kernel's NATs. Each origin can send less than two streams.

import assert from "node:assert/strict";
import { test } from "node:test";
import { DIST, Origin, start, startSite } from "./rig/broadcast.js";
import { launch, newProfile, open, read, until } from "./rig/browser.js";
import { loadClip } from "./rig/clip.js";
import { KernelInternet, SERVER_NAME } from "./rig/kernel-nat.js";
import { Stage, expectMotion, expectState } from "./rig/stage.js";

const LOSS = 0.01;
const GENERATIONS = 150;

async function narrowBroadcast(t, loss = LOSS) {
  const internet = await KernelInternet.start(new Stage(t).network, loss);
  const flags = ["--cap", "4Mbit", "--listen", "[::]:7350", "--advertise", SERVER_NAME];
  const origin = await Origin.start(await internet.server(), loadClip(120), flags);
  const site = await startSite(await internet.server(), DIST);
  const visit = async (...home) => {
    const profile = await newProfile(await launch(await internet.home(...home)));
    return open(profile, `${site.url}/#${origin.link}`);
  };
  return { internet, origin, visit, url: `${site.url}/#${origin.link}` };
}

async function expectToKeepPlaying(page) {
  await expectMotion(page);
  const { played, skipped } = await until(page, (seen) => seen.played >= GENERATIONS);
  assert(played >= 99 * skipped, `played ${played}, skipped ${skipped}`);
}

test("tabs behind symmetric NATs play by IPv6, fed by a native viewer and by each other", async (t) => {
  const { internet, origin, visit } = await narrowBroadcast(t);
  const watch = ["watch", origin.link, "--output", "/dev/null", "--no-port-mapping"];
  const native = await start(await internet.home("cone", { ipv6: true }), watch);
  const first = await visit("symmetric", { ipv6: true });
  await expectMotion(first);
  const second = await visit("symmetric", { ipv6: true });
  await Promise.all([first, second].map(expectToKeepPlaying));
  native.kill();
  const { played } = await read(second);
  await until(second, (seen) => seen.played > played + 50);
  await Promise.all([first, second].map(expectMotion));
});

test("a tab with no path is told so, harms nobody, and plays once a full cone comes", async (t) => {
  const { visit } = await narrowBroadcast(t);
  const first = await visit("cone");
  await expectMotion(first);
  const phone = await visit("symmetric");
  await expectState(phone, "no-path", /can’t reach enough other viewers/);
  assert.equal((await read(phone)).played, 0);
  await visit("full cone");
  await Promise.all([first, phone].map(expectToKeepPlaying));
});

/** Runs in the page. Keeps the public addresses in each offer that is read for a peer. */
function noteDescriptions() {
  // With a tracker this far away, spares have their addresses before they are needed.
  const { send } = WebSocket.prototype;
  WebSocket.prototype.send = function (bytes) {
    setTimeout(send.bind(this, bytes.slice()), 500);
  };
  window.described = [];
  const { get } = Object.getOwnPropertyDescriptor(RTCPeerConnection.prototype, "localDescription");
  Object.defineProperty(RTCPeerConnection.prototype, "localDescription", {
    get() {
      const addresses = get.call(this).sdp.match(/\S+(?= \d+ typ srflx)/g);
      if (addresses && get.call(this).type === "offer") described.push(addresses);
      return get.call(this);
    },
  });
}

test("a connection that was made ahead of need offers an address in each version of IP", async (t) => {
  const { internet, visit, url } = await narrowBroadcast(t, 0);
  const profile = await newProfile(await launch(await internet.home("cone", { ipv6: true })));
  await profile.addInitScript(noteDescriptions);
  await expectMotion(await visit("cone", { ipv6: true }));
  const page = await open(profile, url);
  await page.waitForFunction(() => described.length > 0);
  const [first] = await page.evaluate(() => described);
  assert.equal(new Set(first.map((address) => address.includes(":"))).size, 2, `${first}`);
});
