// Whatever a browser lacks, and whatever an extension or the page has broken, the viewer gets a picture.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { Origin } from "./rig/broadcast.js";
import { launch } from "./rig/browser.js";
import { clipPath, loadClip } from "./rig/clip.js";
import { ReportingSite } from "./rig/engines.js";
import { Stage } from "./rig/stage.js";

const KBPS = 500;
const THROWS = "function () { throw new Error('broken') }";

/** Each `prelude` gets a page of its own, in one Chromium. */
async function visitor(t, attributes) {
  const stage = new Stage(t);
  const flags = ["--cap", "100Mbit", "--hls"];
  const origin = await Origin.start(await stage.host(), loadClip(120, 2, KBPS), flags);
  const site = await ReportingSite.start(stage);
  return async (prelude, check) => {
    let page;
    const open = async (host, url, onLine) => {
      page = await (await launch(host)).newPage();
      await page.on("console", (message) => onLine(message.text())).goto(url);
    };
    await check(await site.watch(open, origin.link, { attributes, prelude }), page);
    await page.context().browser().close();
  };
}

const inWorker = (code) => `{
  const Real = Blob;
  Blob = function (parts, options) {
    return new Real(String(parts[0]).includes("Swarmcast") ? [${JSON.stringify(code)}, ...parts] : parts, options);
  };
}`;

/** What is broken, whether that shows beforehand, and what the viewer is told. */
const FATAL = {
  "no WebAssembly": ["delete window.WebAssembly", true, /newer browser/],
  "no IntersectionObserver": ["delete window.IntersectionObserver", true, /this browser/],
  "an observer that throws": [`IntersectionObserver = ${THROWS}`, false, /this browser/],
  "a worker that lacks something": [inWorker("crypto.getRandomValues = null;")],
  "a worker that never answers": [inWorker("self.postMessage = () => {};")],
  "a core that cannot be compiled": [
    "WebAssembly.compileStreaming = () => Promise.reject(new WebAssembly.CompileError())",
    false,
    /this browser/,
  ],
  "a core that cannot be downloaded": [
    `{ const real = fetch; fetch = (url, ...rest) => real(String(url).replace(".wasm", ".gone"), ...rest) }`,
    false,
    /couldn’t be downloaded/,
  ],
  "an error at each frame": [
    `Object.defineProperty(HTMLMediaElement.prototype, "src", { ...Object.getOwnPropertyDescriptor(HTMLMediaElement.prototype, "src"),
      set(url) { if (!this.className) throw new Error("broken"); this.setAttribute("src", url) } })`,
  ],
  "RequireJS, and no WebAssembly": [
    `var define = Object.assign(() => {}, { amd: {} }); delete window.WebAssembly;
     var Hls = "the page's own"; HTMLMediaElement.prototype.canPlayType = () => ""`,
    true,
  ],
};

const HARMLESS = {
  "a blocker's stub for WebRTC": "RTCPeerConnection = function () {}",
  "a wrapper of WebRTC": `{ const Real = RTCPeerConnection;
    RTCPeerConnection = function (...details) { return new Real(...details) };
    RTCPeerConnection.prototype = Real.prototype }`,
  "WebRTC that throws": `{ const { prototype } = RTCPeerConnection; RTCPeerConnection = ${THROWS};
    RTCPeerConnection.prototype = prototype }`,
  "a certificate that never comes":
    "RTCPeerConnection.generateCertificate = () => new Promise(() => {})",
  "globals of the page's own": `var self = {}, module = { exports: {} }, exports = {}, define = () => {};
    Object.defineProperty(navigator, "connection", { value: {} })`,
};

// Encoding a clip would hold up a test that is already broadcasting.
clipPath(120, 2, KBPS);

describe("the fallback plays, with", { concurrency: 2 }, () => {
  for (const [name, [prelude, isForeseen, words]] of Object.entries(FATAL)) {
    test(name, async (t) => {
      const visit = await visitor(t, 'fallback="auto" hls-js="hls.min.js"');
      await visit(prelude, async (screen, page) => {
        const first = await screen.until((it) => it.showsFallback && it.frame > 0);
        await screen.until((it) => it.showsFallback && it.frame > first.frame + 25);
        assert.equal(first.isSupported, !isForeseen);
        assert(await page.evaluate(() => typeof window.define?.amd !== "boolean"));
        if (!words) return;
        const explanation = await page.locator("swarmcast-player").evaluate((element) => {
          element.removeAttribute("fallback");
          return new Promise((resolve) =>
            element.player.on("error", (it) => resolve(it.explanation)),
          );
        });
        assert.match(explanation, new RegExp(words, "i"));
      });
    });
  }
});

describe("the player itself plays, with", { concurrency: 2 }, () => {
  for (const [name, prelude] of Object.entries(HARMLESS)) {
    test(name, async (t) => {
      const visit = await visitor(t, "");
      await visit(prelude, async (screen) => {
        await screen.until(({ state, received }) => state === "live" && received > 300_000);
        await screen.expectPlay(1);
      });
    });
  }
});
