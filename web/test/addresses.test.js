// What the player makes of its page's address and its playlist's, with no browser.

import assert from "node:assert/strict";
import { test } from "node:test";
import { attachSwarm } from "../lib/hls.js";
import { post } from "../src/post.js";

function visit(href, baseURI = href) {
  Object.assign(globalThis, { location: new URL(href), document: { baseURI } });
}

test("a frame with no address of its own dials as its maker would", (t) => {
  const dialled = [];
  t.mock.method(globalThis, "fetch", (url) => dialled.push(new URL(url).protocol));
  for (const page of [
    ["about:srcdoc", "https://site.example/"],
    ["blob:https://site.example/1"],
    ["about:srcdoc", "http://site.example/"],
    ["http://site.example/", "https://cdn.example/"],
  ]) {
    visit(...page);
    post("live.example:7350", [], 0, []);
  }
  assert.deepEqual(dialled, ["https:", "https:", "http:", "http:"]);
});

test("the loader leaves the swarm when hls.js loads any other address", () => {
  visit("https://site.example/");
  const first = "https://a.example/live.m3u8?match=1";
  const leavesFor = (url) => {
    const handlers = {};
    const on = (event, handler) => (handlers[event] = handler);
    const hls = { url: first, config: { loader: class {} }, loadSource() {}, on, off() {} };
    const swarm = attachSwarm(hls, { link: "swarmcast://key@live.example:7350" });
    handlers.hlsManifestLoaded("hlsManifestLoaded", { url: (hls.url = url) });
    const hasLeft = swarm.state === "destroyed";
    swarm.destroy();
    return hasLeft;
  };
  assert(!leavesFor(first));
  assert(leavesFor("https://b.example/live.m3u8?match=1"));
  assert(leavesFor("https://a.example/live.m3u8?match=2"));
});
