// Televisions' Chromiums and WebKit, with the files that current browsers get.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { ENGINES, ReportingSite } from "./rig/engines.js";
import { clipPath, loadClip } from "./rig/clip.js";
import { ffmpeg } from "./rig/hls/packagers.js";
import { HlsService } from "./rig/hls/service.js";
import { addSwarm } from "./rig/hls/viewer.js";
import { Origin } from "./rig/broadcast.js";
import { Stage } from "./rig/stage.js";

/** A small picture, since these engines draw in software. */
const KBPS = 500;
const frames = () => loadClip(120, 2, KBPS);

/** What came after Chromium 69, as far as a page can take it away. No build of that has H.264. */
function becomeChromium69() {
  const gone = [
    [window, "globalThis queueMicrotask FinalizationRegistry DecompressionStream"],
    [Object, "fromEntries"],
    [Promise, "any allSettled"],
    [String.prototype, "matchAll replaceAll"],
    [Element.prototype, "replaceChildren"],
    [ShadowRoot.prototype, "adoptedStyleSheets"],
    [HTMLVideoElement.prototype, "requestVideoFrameCallback getVideoPlaybackQuality"],
    [RTCIceCandidate.prototype, "type address"],
  ];
  for (const [owner, names] of gone) names.split(" ").forEach((name) => delete owner[name]);
  const refuse = (owner, name, isRefused, error) => {
    const real = owner[name];
    owner[name] = function (...details) {
      if (isRefused(details[0])) throw error;
      return real.apply(this, details);
    };
  };
  refuse(Element.prototype, "animate", (it) => it.opacity === 0, new DOMException("partial"));
  refuse(RTCPeerConnection.prototype, "setLocalDescription", (it) => !it, new TypeError());
  const isModule = (it) => it instanceof WebAssembly.Module;
  refuse(MessagePort.prototype, "postMessage", isModule, new DOMException("", "DataCloneError"));
}

async function broadcast(t, ...flags) {
  const stage = new Stage(t);
  const origin = await Origin.start(await stage.host(), frames(), flags);
  return { origin, site: await ReportingSite.start(stage) };
}

// Encoding a clip would hold up a test that is already broadcasting.
clipPath(120, 2, KBPS);

const PEERS = [
  ["Chromium 87", "CMAF", ["--repackage"]],
  ["Chromium 102", "MPEG-TS", []],
  ["Chromium 87", "MPEG-TS, with only what 69 has", [], `(${becomeChromium69})()`],
];

describe("other engines", { concurrency: 2 }, () => {
  for (const [name, what, flags, prelude] of PEERS) {
    test(`${name} plays ${what}, and takes it from another`, async (t) => {
      const { origin, site } = await broadcast(t, "--cap", "3Mbit", ...flags);
      const watch = (attributes) => site.watch(ENGINES[name], origin.link, { attributes, prelude });
      const giver = await watch();
      await giver.expectPlay(1);
      const taker = await watch('peers="take"');
      await taker.expectPlay(1);
      const before = giver.now.forwarded;
      await giver.until(({ forwarded, children }) => children > 0 && forwarded > before + 300_000);
      const [given, taken] = await Promise.all([giver.expectPlay(4), taker.expectPlay(4)]);
      assert(given.isSupported && taken.isSupported);
      assert(taken.height > 300, "the stage has its shape");

      origin.process.stdin.write = () => {};
      await taker.until(({ state, frame }) => state !== "live" && frame === undefined);
    });
  }

  test("WebKit plays over HTTP, and never changes its speed", async (t) => {
    const { origin, site } = await broadcast(t, "--cap", "20Mbit");
    const screen = await site.watch(ENGINES.WebKit, origin.link);
    const { isSupported, fetched, speeds } = await screen.expectPlay(15);
    assert(isSupported && fetched > 0);
    assert.deepEqual(
      speeds.filter((it) => it !== 1),
      [],
    );
  });

  test("the loader for hls.js takes segments from the swarm in Chromium 87", async (t) => {
    const stage = new Stage(t);
    // It asks before it sends a `Range`.
    const nginx = `add_header Access-Control-Allow-Headers Range;
      if ($request_method = OPTIONS) { return 204; }`;
    const service = await HlsService.start(await stage.host(), frames(), ffmpeg, {
      seconds: 2,
      nginx,
    });
    const { watch } = await addSwarm(stage, service);
    // A player that comes before three segments are listed stays too near the edge to wait for the swarm.
    await service.at(7);
    const viewer = await watch("Chromium 87");
    await viewer.expectSaving(0.5);
    await viewer.expectPlay(2);
  });
});
