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

/** Runs in the page. Counts the connections that ask for STUN, and keeps the addresses of each peer. */
function noteConnections() {
  Object.assign(window, { made: 0, askers: 0, told: [] });
  window.RTCPeerConnection = class extends RTCPeerConnection {
    constructor(options) {
      super(options);
      window.made += 1;
      window.askers += options.iceServers.length;
    }

    setRemoteDescription(description) {
      const addresses = description.sdp.match(/[\d.:a-f]{7,}(?= \d+ typ host)/g);
      if (addresses) window.told.push(addresses);
      return super.setRemoteDescription(description);
    }
  };
}

/** Two tabs behind this kind of `nat`, once the first feeds the second. */
async function linkedPair(t, ...nat) {
  const { internet, url } = await narrowBroadcast(t, 0);
  const pages = [];
  for (let nth = 0; nth < 2; nth++) {
    const profile = await newProfile(await launch(await internet.home(...nat)));
    await profile.addInitScript(noteConnections);
    pages.push(await open(profile, url));
    await expectMotion(pages[nth]);
  }
  await until(pages[0], (seen) => seen.forwarded > 100_000);
  return Promise.all(pages.map((it) => it.evaluate("({ askers, told })")));
}

test("one connection asks for STUN, and the others offer an address in each version of IP", async (t) => {
  const [first, second] = await linkedPair(t, "cone", { ipv6: true });
  assert.deepEqual([first.askers, second.askers], [1, 1]);
  const offered = first.told.find((it) => it.includes("11.4.0.2"));
  assert.equal(new Set(offered?.map((it) => it.includes(":"))).size, 2, `${first.told}`);
});

test("a tab that finds its NAT to be symmetric stops asking, and can still be reached", async (t) => {
  const { internet, url, visit } = await narrowBroadcast(t, 0);
  const first = await visit("full cone");
  await expectMotion(first);
  const profile = await newProfile(await launch(await internet.home("symmetric", { ipv6: true })));
  await profile.addInitScript(noteConnections);
  const phone = await open(profile, url);
  await expectToKeepPlaying(phone);
  const { askers, made } = await phone.evaluate("({ askers, made })");
  await first.close();
  await expectToKeepPlaying(await visit("symmetric", { ipv6: true }));
  const later = await phone.evaluate("({ askers, made })");
  assert(later.made - made > later.askers - askers, JSON.stringify([askers, made, later]));
});

test("tabs whose NATs change ports link to each other, since each connection then asks", async (t) => {
  const pair = await linkedPair(t, "shifting cone");
  assert(pair.every((it) => it.askers > 1));
});
