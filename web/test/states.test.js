import assert from "node:assert/strict";
import { test } from "node:test";
import { open } from "./rig/browser.js";
import { Stage, expectMotion, expectState } from "./rig/stage.js";

const KEY = "ab".repeat(32);

test("the page says what is wrong with a link, a browser or a network", async (t) => {
  const stage = new Stage(t);
  const [site, profile] = [await stage.site(), await stage.profile()];
  const visit = async (link, script = "") => {
    const page = await profile.newPage();
    await page.addInitScript(script);
    await page.goto(`${site}/#${link}`);
    return page;
  };
  await expectState(
    await visit(`swarmcast://abc@198.18.99.2:7350`),
    "bad-link",
    "missing or mistyped",
  );
  const nowhere = `swarmcast://${KEY}@198.18.99.2:7350`;
  await expectState(await visit(nowhere, "delete window.WebAssembly"), "no-core", "WebAssembly");

  // With its clock held still, it goes on connecting for as long as the pictures take.
  await expectState(
    await visit(nowhere, "performance.now = () => 1"),
    "connecting",
    "Finding other viewers",
  );
  await expectState(await visit(nowhere), "unreachable", "Still trying");
  // So small an origin has no room to serve anyone over HTTP.
  const small = async () => (await stage.origin("--cap", "4Mbit")).link;
  const deaf = "RTCPeerConnection.prototype.setRemoteDescription = async () => {}";
  await expectState(await visit(await small(), deaf), "blocked", "blocking WebRTC");
  await expectMotion(await visit((await stage.origin()).link, deaf));
  const link = await small();
  await expectState(await visit(link.replace(/\w{64}/, KEY)), "bad-link", "another broadcast");
  const noPosts = `fetch = new Proxy(fetch, { apply: (real, _, [url, options]) =>
    options?.method === "POST" ? Promise.reject(new TypeError()) : real(url, options) })`;
  await expectState(
    await visit(link, noPosts),
    "unreachable",
    "does not take the player’s requests",
  );
  await expectState(await visit(link, "delete RTCPeerConnection"), "no-webrtc", "has no WebRTC");
});

test("a viewer that the swarm has no room for is queued, then refused, then let in", async (t) => {
  const stage = new Stage(t);
  const origin = await stage.origin("--cap", "4Mbit");
  const [url, profile] = [`${await stage.site()}/#${origin.link}`, await stage.profile()];
  await profile.addInitScript(() => localStorage.setItem("swarmcast-upload", "0"));
  const first = await open(profile, url);
  await expectMotion(first);
  const second = await open(profile, url);
  await expectState(second, "queued", "in line");
  await expectState(second, "full", "This broadcast is full");
  await expectMotion(first);
  await first.close();
  await expectMotion(second);
});

test("a paused viewer is not told that a stopped broadcast goes on, nor shown it under another link", async (t) => {
  const stage = new Stage(t);
  const origin = await stage.origin();
  const page = await stage.visit(`${await stage.site()}/#${origin.link}`);
  await expectMotion(page);
  // The space bar pauses, whichever button was last clicked.
  await page.locator(".mute").click();
  await page.keyboard.press(" ");
  await expectState(page, "paused", "goes on");
  await origin.host.setCut(true);
  await page.getByText("No video is arriving").waitFor();

  const isKept = await page.locator("swarmcast-player").evaluate((element, key) => {
    // As at a seek, when it holds the last frame.
    const still = Object.assign(element.shadowRoot.querySelector("canvas"), { hidden: false });
    element.setAttribute("link", `swarmcast://${key}@198.18.99.2:7350`);
    return !still.hidden;
  }, KEY);
  assert(!isKept);
});
