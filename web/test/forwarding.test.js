// Either the origin can send less than two streams, and a test takes whichever viewer feeds the other.
// Or the others only take, and the origin sends them just what the one giver cannot carry.

import assert from "node:assert/strict";
import { existsSync, readFileSync } from "node:fs";
import { test } from "node:test";
import { BareTab } from "./rig/bare.js";
import { scratchFolder, start } from "./rig/broadcast.js";
import { open, read, until } from "./rig/browser.js";
import { Stage, expectMotion, expectToCarry, giverAmong } from "./rig/stage.js";

const MEGABYTE = 1e6;

async function broadcast(stage, cap) {
  const [origin, site] = [await stage.origin("--cap", cap), await stage.site()];
  return { origin, url: `${site}/#${origin.link}`, takerUrl: `${site}/?peers=take#${origin.link}` };
}

async function expectForwarding(page) {
  const { forwarded } = await until(page, (seen) => seen.forwarded >= 0);
  await until(page, (seen) => seen.forwarded > forwarded + MEGABYTE);
}

/** Two tabs come in turn, and both play. Returns one that then forwards a megabyte. */
async function giverOfTwo(stage, url) {
  const first = await stage.visit(url);
  await expectMotion(first);
  const second = await stage.visit(url);
  await expectMotion(second);
  return giverAmong([first, second], MEGABYTE);
}

test("a tab feeds another until its viewer turns upload off", async (t) => {
  const stage = new Stage(t);
  const giver = await giverOfTwo(stage, (await broadcast(stage, "4Mbit")).url);
  await giver.getByText(/Uploading \d\.\d Mbit\/s to 1 viewer/).waitFor();

  await giver.getByLabel("Upload limit").selectOption("Upload off");
  const { forwarded, received } = await until(giver, ({ children }) => children === 0);
  const later = await until(giver, (seen) => seen.received > received + MEGABYTE);
  assert.equal(later.forwarded, forwarded);
});

test("a tab that may not play sound plays without, and goes on forwarding by RTP when hidden", async (t) => {
  const stage = new Stage(t);
  const { url, takerUrl } = await broadcast(stage, "8Mbit");
  const host = await stage.host({ filters: true });
  const giver = await BareTab.open(host, url);
  await until(giver, ({ state, muted }) => state === "live" && muted);
  await giver.hide();
  const taker = await stage.visit(takerUrl);
  await expectForwarding(giver);
  await expectToCarry(giver, taker);
  assert((await host.traffic()).kinds["video rtp"][1] > 0.8 * MEGABYTE);
});

test("on a metered connection a tab uploads nothing until its viewer says so", async (t) => {
  const stage = new Stage(t);
  const { url, takerUrl } = await broadcast(stage, "20Mbit");
  const profile = await stage.profile();
  await profile.addInitScript(() =>
    Object.defineProperty(navigator.connection, "type", { value: "cellular" }),
  );
  const [phone, other] = [await open(profile, url), await stage.visit(url)];
  await Promise.all([phone, other].map(expectMotion));
  await phone.getByText("Not uploading, to save your data").waitFor();
  assert.equal((await read(phone)).forwarded + (await read(phone)).children, 0);

  await phone.getByLabel("Upload limit").selectOption("Up to 0.5 Mbit/s");
  await other.close();
  await stage.visit(takerUrl);
  await stage.visit(takerUrl);
  await until(phone, ({ forwarded }) => forwarded > 0);
  const [before, began] = [await profile.host.traffic(), Date.now()];
  await phone.waitForTimeout(5000);
  const kbps = (((await profile.host.traffic()).sent - before.sent) * 8) / (Date.now() - began);
  assert(kbps < 500, `${kbps} kbit/s`);
});

test("a tab and a native viewer, both behind routers, feed each other", async (t) => {
  const stage = new Stage(t);
  const { origin, url } = await broadcast(stage, "4Mbit");
  const page = await stage.visit(url);
  await expectMotion(page);
  const events = `${scratchFolder(stage.network)}/events`;
  // With no limit it could measure so much more than the tab that the tab had next to nothing to give.
  const flags = ["--events", events, "--max-upload", "5Mbit"];
  await start(await stage.host({ filters: true }), ["watch", origin.link, ...flags]);
  await expectForwarding(page);
  await until(page, () => existsSync(events) && readFileSync(events, "utf8").includes("played"));
  await until(page, ({ parents }) => parents === 2);
  const { received, receivedByRtp } = await expectMotion(page);
  assert(receivedByRtp > 0.8 * received, "native nodes send it RTP");
});

test("tabs meet through a separate tracker", async (t) => {
  const stage = new Stage(t);
  const host = await stage.host();
  const origin = await stage.origin("--cap", "4Mbit", "--tracker", `${host.ip}:7351`);
  const tracker = await start(host, ["tracker", origin.link]);
  const url = `${await stage.site()}/#${origin.link}`;
  const giver = await giverOfTwo(stage, url);
  await until(giver, () => tracker.log.some((line) => /[1-9]\d* answers/.test(line)));
});
