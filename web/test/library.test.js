// The library in a site's own video element, and in browsers that lack something.

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { test } from "node:test";
import { Origin, scratchFolder } from "./rig/broadcast.js";
import { launch, newProfile, open, read, until } from "./rig/browser.js";
import { ageOf, clipPath } from "./rig/clip.js";
import { here } from "./rig/network.js";
import { Stage, expectMotion, expectToCarry } from "./rig/stage.js";

/** A site whose page imports the ES module as it is, and has it play `link` as `player`. */
function siteFor(stage, link, attributes = "autoplay") {
  const folder = scratchFolder(stage.network);
  writeFileSync(
    `${folder}/index.html`,
    `<video controls ${attributes}></video><script type="module">
       import { Swarmcast } from "./index.js";
       window.states = [];
       window.start = () => {
         window.player = new Swarmcast();
         player.on("statechange", ({ state }) => states.push(state));
         player.attachMedia(document.querySelector("video"));
         player.loadSource("${link}");
       };
       start();
     </script>`,
  );
  return stage.site(folder, here("../../lib"));
}

test("it waits for the play button, stays paused, and comes back live", async (t) => {
  const stage = new Stage(t);
  const origin = await stage.origin();
  const page = await stage.visit(await siteFor(stage, origin.link, "muted"));
  const video = page.locator("video");
  await until(page, ({ state }) => state === "paused");
  await video.evaluate((it) => it.play());
  const stats = await expectMotion(page);
  const types = readFileSync(here("../../lib/index.d.ts"), "utf8");
  for (const [, name] of /interface Stats {.*?}/s.exec(types)[0].matchAll(/^ {2}(\w+):/gm)) {
    assert.notEqual(stats[name], undefined, name);
  }

  await video.evaluate((it) => it.pause());
  const paused = await until(page, ({ delay }) => delay > 12);
  assert(paused.state === "paused" && paused.buffered < 8, `${paused.buffered} s in hand`);
  await video.evaluate((it) => it.play());
  const { sightings, state } = await expectMotion(page);
  assert(state === "live" && ageOf(sightings.at(-1), origin.began) < 8);
});

/** Runs in the page. Keeps `held()`, which names everything that has been opened and not closed. */
function trackResources() {
  const [open, { setTimeout, setInterval, clearTimeout, Worker }] = [new Map(), window];
  const track = (name, isOpen) => {
    window[name] = class extends window[name] {
      constructor(...details) {
        super(...details);
        open.set(this, () => isOpen(this) && name);
      }
    };
  };
  track("RTCPeerConnection", (it) => it.signalingState !== "closed");
  const { fetch } = window;
  window.fetch = (url, options) => {
    const request = fetch(url, options);
    open.set(request, () => `a request to ${url}`);
    return request.finally(() => open.delete(request));
  };
  track("Worker", () => true);
  const { terminate } = Worker.prototype;
  Worker.prototype.terminate = function () {
    open.delete(this);
    terminate.call(this);
  };
  const note = (key, name) => (open.set(key, () => name), key);
  window.setInterval = (run, ms) => note(setInterval(run, ms), `${run}`);
  window.setTimeout = (run, ms) => {
    const id = setTimeout(() => (open.delete(id), run()), ms);
    return note(id, `${run}`);
  };
  window.clearInterval = window.clearTimeout = (id) => (open.delete(id), clearTimeout(id));
  const { createObjectURL, revokeObjectURL } = URL;
  URL.createObjectURL = (it) => note(createObjectURL(it), `${it}`);
  URL.revokeObjectURL = (url) => (open.delete(url), revokeObjectURL(url));
  window.held = () => {
    open.forEach((name, key) => name() || open.delete(key));
    return [...open.values()].map((name) => name());
  };
}

test("destroy frees everything, and the element can be used again", async (t) => {
  const stage = new Stage(t);
  const [origin, profile] = [await stage.origin("--cap", "20Mbit"), await stage.profile()];
  await profile.addInitScript(trackResources);
  const page = await open(profile, await siteFor(stage, origin.link));
  for (let round = 0; round < 2; round++) {
    await expectMotion(page);
    assert((await page.evaluate(() => held())).includes("RTCPeerConnection"));
    await page.evaluate(() => {
      player.destroy();
      [window.gone, window.player, window.states] = [new WeakRef(player), undefined, []];
    });
    // The page's own timer cannot overtake the player's, however late they both are.
    await page.evaluate(() => new Promise((resolve) => setTimeout(resolve, 1500)));
    assert.deepEqual(await page.evaluate(() => [held(), states]), [[], []]);
    await page.requestGC();
    assert(await page.evaluate(() => gone.deref() === undefined), "nothing refers to it");
    assert.equal(await page.locator("video").evaluate((it) => it.readyState), 0);
    // A new player is a new viewer, and may start at a keyframe that the old one had just shown.
    await page.evaluate(() => void (sightings.length = 0));
    await page.evaluate(() => start());
  }
});

test("with no WebAssembly SIMD it plays and forwards, until its upload is limited", async (t) => {
  const stage = new Stage(t);
  const origin = await stage.origin("--cap", "8Mbit");
  const url = await siteFor(stage, origin.link);
  // V8 then has no SIMD, as on an old processor.
  const flags = "--js-flags=--no-enable-sse4-1 --no-enable-ssse3";
  const page = await open(await newProfile(await launch(await stage.host(), [flags])), url);
  await expectMotion(page);
  const simd = [...readFileSync(here("../../dist/swarmcast.wasm"))];
  assert(!(await page.evaluate((it) => WebAssembly.validate(new Uint8Array(it)), simd)));
  await expectToCarry(page, await stage.visit(`${await stage.site()}/?peers=take#${origin.link}`));
  await until(page, ({ uploadRate }) => uploadRate > 500_000);
  await page.evaluate(() => (player.maxUpload = 0));
  await until(page, ({ uploadRate }) => uploadRate === 0);
});

test("with no WebRTC it plays from the origin over HTTP", async (t) => {
  const stage = new Stage(t);
  const [origin, profile] = [await stage.origin("--cap", "40Mbit"), await stage.profile()];
  await profile.addInitScript("delete window.RTCPeerConnection");
  const page = await open(profile, await siteFor(stage, origin.link));
  for (let round = 0; round < 4; round++) await expectMotion(page);
  const { state, fetched, canUpload, sightings, playerAt } = await read(page);
  assert(state === "live" && fetched > 0 && !canUpload);
  t.diagnostic(`the first picture took ${sightings[0].at - playerAt} ms`);
});

/** Runs in the page. Safari's rule is that the source opens only if AirPlay is off. */
function haveOnlyManagedMediaSource() {
  window.ManagedMediaSource = class extends MediaSource {
    streaming = true;
    addSourceBuffer(type) {
      if (!document.querySelector("video").disableRemotePlayback) throw new Error("not open");
      return super.addSourceBuffer(type);
    }
  };
  Object.defineProperty(HTMLMediaElement.prototype, "srcObject", {
    set(source) {
      if (source) this.src = URL.createObjectURL(source);
    },
  });
  delete window.MediaSource;
}

test("with only ManagedMediaSource it plays MPEG-TS and CMAF", async (t) => {
  const stage = new Stage(t);
  const cmaf = await Origin.start(await stage.host());
  const command = `-v error -re -i ${clipPath(120)} -c copy -bsf:a aac_adtstoasc -frag_duration 100000
    -movflags frag_keyframe+delay_moov+default_base_moof -f mp4 -`;
  const stdio = ["ignore", cmaf.process.stdin, "inherit"];
  cmaf.host.spawn("ffmpeg", command.split(/\s+/), { stdio });
  const profile = await stage.profile();
  await profile.addInitScript(haveOnlyManagedMediaSource);
  for (const { link } of [await stage.origin(), cmaf]) {
    await expectMotion(await open(profile, await siteFor(stage, link)));
  }
});

test("where a data channel cannot move to the worker, the page relays its datagrams", async (t) => {
  const stage = new Stage(t);
  const [origin, profile] = [await stage.origin("--rtp", "off"), await stage.profile()];
  await profile.addInitScript(() => {
    const { postMessage } = Worker.prototype;
    Worker.prototype.postMessage = function (message, transfers) {
      if (transfers[0] instanceof RTCDataChannel) throw new DOMException("", "DataCloneError");
      postMessage.call(this, message, transfers);
    };
  });
  const { received, fetched } = await expectMotion(
    await open(profile, await siteFor(stage, origin.link)),
  );
  assert(received > fetched);
});
