// Links that a tracker makes from cards, and those that a page opens before its core has come.

import assert from "node:assert/strict";
import { test } from "node:test";
import { answersIn } from "../src/early-cards.js";
import { bytesOf, framed } from "../src/post.js";
import { start } from "./rig/broadcast.js";
import { open, until } from "./rig/browser.js";
import { Stage, expectMotion } from "./rig/stage.js";

/** Runs in the page. Keeps its peer connections, and counts the signals that it sends to trackers. */
function noteCalls() {
  Object.assign(window, { connections: [], offers: 0 });
  window.RTCPeerConnection = class extends RTCPeerConnection {
    constructor(...details) {
      window.connections.push(super(...details));
    }
  };
  const { fetch } = window;
  window.fetch = (url, options) => {
    const body = options?.body ?? [];
    for (let at = 18; at < body.length; at += 2 + 256 * body[at] + body[at + 1]) {
      // One that is to be passed on, as the origin's own is not.
      window.offers += body[at + 2] === 15 && body[at + 3] === 2;
    }
    return fetch(url, options);
  };
  window.WebSocket = undefined;
}

const linksOf = (page) =>
  page.evaluate("connections.filter((it) => it.connectionState === 'connected').length");

test("a page links to a tab and to an app before its core has come, and plays from them with no offer", async (t) => {
  const stage = new Stage(t);
  const origin = await stage.origin("--cap", "4Mbit");
  const url = `${await stage.site()}/#${origin.link}`;
  const app = await start(await stage.host(), ["watch", origin.link, "--output", "/dev/null"]);
  const parentsProfile = await stage.profile();
  await parentsProfile.addInitScript(noteCalls);
  const parent = await open(parentsProfile, url);
  await until(parent, (seen) => seen.played > 40);

  const profile = await stage.profile();
  await profile.addInitScript(noteCalls);
  const page = await profile.newPage();
  const core = new Promise((resolve) => page.route("**/swarmcast.wasm", resolve));
  await page.goto(url, { waitUntil: "commit" });
  await page.waitForFunction(
    "connections.filter((it) => it.connectionState === 'connected').length === 2",
  );
  await (await core).continue();
  await expectMotion(page);
  await until(parent, (seen) => seen.forwarded > 100_000);
  await until(page, (seen) => seen.parents >= 2 && seen.receivedByRtp > 100_000);
  assert.equal(await page.evaluate("offers"), 0);
  assert((await linksOf(page)) >= 2 && app.exitCode === null);
});

/** A tracker's reply, which pairs card 3 with a tab's that names this `host`. */
function replyNaming(host, password = "0123456789abcdefghijkl") {
  const text = (it) => [it.length, ...bytesOf(it)];
  const peer = [6, 0x01, 0x57, ...Array(14).fill(1), 0, 1];
  const theirs = [...Array(32).fill(7), ...text("user"), ...text(password), 1, ...text(host), 4, 0];
  return Uint8Array.from(framed([4, 46, 0x80, 0, 3, ...peer, ...theirs]));
}

test("before its core has come, not even a tracker can aim a page at its own network, or write its SDP", () => {
  for (const host of ["64.0.3.1", "2a00:1::2", "1f4712db-ea17-4bcf-a596-105139dfd8bf.local"]) {
    const [{ card, sdp }] = answersIn(replyNaming(host));
    assert(card === 3 && sdp.includes(` ${host} 1024 typ host`), sdp);
  }
  const near = ["127.0.0.1", "10.0.0.1", "172.20.0.1", "192.168.1.1", "169.254.1.1", "100.64.0.1"];
  const odd = ["0.0.0.0", "224.0.0.251", "010.0.0.1", "::1", "fe80::1", "::ffff:10.0.0.1"];
  for (const host of [...near, ...odd, "printer.local", "spy.example.org", "64.0.3.1\r\na=x"]) {
    assert.deepEqual(answersIn(replyNaming(host)), [], host);
  }
  assert.deepEqual(answersIn(replyNaming("64.0.3.1", "word\r\na=candidate")), []);
});
