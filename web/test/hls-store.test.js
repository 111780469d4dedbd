// The loader's reading of the stream, with no browser.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { CdnMeter } from "../src/hls/cdn-meter.js";
import { namesOf, rootOf } from "../src/hls/names.js";
import { PieceReader } from "../src/hls/pieces.js";
import { Scheduler } from "../src/hls/scheduler.js";
import { Store } from "../src/hls/store.js";

const SPEC = readFileSync(new URL("../../docs/spec/hls.md", import.meta.url), "utf8");
const KEYFRAME = Buffer.from(/```hex(.*?)```/s.exec(SPEC)[1].replace(/\s/g, ""), "hex");

const hashed = (text) => `/${createHash("sha256").update(text).digest("hex").slice(0, 32)}`;

test("a path of any length from outside the root is named by its SHA-256", () => {
  for (let path = "/"; path.length < 300; path += path.length % 10) {
    const [name] = namesOf({ url: `https://cdn.example${path}` });
    assert.equal(name, `https://cdn.example ${hashed(path)}`);
  }
});

function open() {
  const [store, ladders] = [new Store(), []];
  const listener = { ladder: (it) => ladders.push(it), piece: (it) => store.add(it, 0) };
  return { store, ladders, reader: new PieceReader(listener) };
}

test("the specification's example is read, wherever a generation ends", () => {
  for (let cut = 1; cut <= KEYFRAME.length; cut++) {
    const { store, ladders, reader } = open();
    reader.push(KEYFRAME.subarray(0, cut), true);
    reader.push(KEYFRAME.subarray(cut), false);
    assert.deepEqual(ladders, [[2_000_000]]);
    assert.equal(Buffer.from(store.find(["v/1.ts"]).bytes).toString(), "video");
  }
});

test("after a gap, nothing is read before a keyframe", () => {
  const { store, reader } = open();
  reader.push(KEYFRAME.subarray(0, -2), true);
  reader.skip();
  reader.push(KEYFRAME, false);
  assert.equal(store.find(["v/1.ts"]), undefined);
});

test("a fuzzed stream never makes the reader throw, or yield a piece outside its object", () => {
  let [seed, pieces] = [1, 0];
  const random = (below) => (seed = (seed * 48271) % 2147483647) % below;
  const piece = ({ total, offset, bytes }) => {
    assert(offset + bytes.length <= total && total <= 32 << 20);
    pieces++;
  };
  const reader = new PieceReader({ ladder() {}, root() {}, piece });
  for (let round = 0; round < 100_000; round++) {
    const bytes = Buffer.concat([KEYFRAME, KEYFRAME]);
    for (let changes = random(4); changes > 0; changes--) {
      bytes[random(bytes.length)] = [0, 8, 255, random(256)][random(4)];
    }
    reader.push(bytes.subarray(0, random(2 * bytes.length)), random(2) === 0);
  }
  assert(pieces > 10_000);
});

test("the store knows what is missing, and never joins two objects of one name", () => {
  const store = new Store();
  const add = (digest, offset, length) => {
    store.add({ name: "a", digest, total: 100, offset, bytes: new Uint8Array(length) }, 0);
    return Object.values(store.find(["a"]).missing);
  };
  assert.deepEqual(add("old", 0, 40), [40, 100]);
  assert.deepEqual(add("new", 40, 60), [0, 40]);
  assert.deepEqual(add("gap", 0, 10), [10, 100]);
  assert.deepEqual(add("gap", 20, 10), [0, 100]);
  assert.deepEqual(add("gap", 30, 70), [0, 20]);
  assert.deepEqual(add("all", 0, 100), [100, 100]);
});

test("names have the host, and leave out the viewer's tokens, as the origin's do", () => {
  const root = rootOf("https://cdn.example/token/live/master.m3u8?key=a/b");
  const names = (path, range) => namesOf({ url: `https://cdn.example${path}`, ...range }, root);
  const onCdn = (...paths) => paths.map((path) => `https://cdn.example ${path}`);
  assert.deepEqual(
    names("/token/live/v/1.ts?key=a"),
    onCdn(`${hashed("v/1.ts?key=a")}?*`, "v/1.ts", "v/1.ts?"),
  );
  assert.deepEqual(names("/a b/1.ts"), onCdn(hashed("/a%20b/1.ts"), `${hashed("/a%20b/1.ts")}?`));
  const range = { rangeStart: 10, rangeEnd: 30 };
  assert.deepEqual(names("/token/live/2.mp4", range), onCdn("2.mp4#10-30", "2.mp4?#10-30"));
});

/** Whether the object with this `name` is given to a player that asks for `url`. */
function isServed(name, url, { playlist = "https://cdn.example/live/v.m3u8", mirrors } = {}) {
  const store = new Store(mirrors);
  store.add({ name, digest: "", total: 1, offset: 0, bytes: [1] }, 0);
  const scheduler = new Scheduler({ levels: [] }, store, { ignoreQuery: true });
  scheduler.root = rootOf(playlist);
  const frag = { type: "main", duration: 2 };
  return Boolean(scheduler.find(scheduler.describe({ url, frag }, 0)));
}

const MATCH = "https://cdn.example 9.ts";

test("a segment serves only those who ask its own host for it", () => {
  const advert = `https://ads.example ${hashed("/9.ts")}`;
  assert.ok(isServed(advert, "https://ads.example/9.ts?token=a"));
  assert.ok(!isServed(advert, "https://cdn.example/9.ts"));
  assert.ok(isServed(MATCH, "https://cdn.example/live/9.ts"));
  for (const host of ["https://ads.example", "https://cdn.example:8443", "http://cdn.example"]) {
    assert.ok(!isServed(MATCH, `${host}/live/9.ts`), host);
    assert.ok(!isServed(`${host} 9.ts`, "https://cdn.example/live/9.ts"), host);
  }
});

test("the folder of a playlist on another host is not taken for the match's", () => {
  const playlist = "https://stitcher.example/break/v.m3u8";
  assert.ok(!isServed(MATCH, "https://cdn.example/break/9.ts", { playlist }));
});

test("the hosts that a site lists as mirrors share segments, and no others do", () => {
  const mirrors = ["https://cdn.example", "https://B.example:443/"];
  const site = { playlist: "https://b.example/token/live/v.m3u8", mirrors };
  assert.ok(isServed(MATCH, "https://b.example/token/live/9.ts", site));
  assert.ok(!isServed(MATCH, "https://b.example/token/live/9.ts", { ...site, mirrors: [] }));
  assert.ok(!isServed(MATCH, "https://ads.example/token/live/9.ts", site));
  for (const bad of [
    "b.example",
    "b.example:443",
    "https://b.example/live/",
    "https://b*.example",
    "https://a.example,b.example",
  ]) {
    assert.throws(
      () => isServed(MATCH, "https://b.example/9.ts", { mirrors: [bad] }),
      /TypeError: write a mirror as/,
    );
  }
});

test("a CDN that redirects each viewer to a host of its own is listed by a wildcard", () => {
  const isServedBy = (host, name = "https://edge-1.cdn.example 9.ts") =>
    isServed(name, `${host}/live/9.ts`, {
      playlist: `${host}/live/v.m3u8`,
      mirrors: ["https://*.cdn.example"],
    });
  assert.ok(isServedBy("https://edge-7.cdn.example"));
  for (const other of [
    "https://cdn.example",
    "https://adcdn.example",
    "https://a.cdn.example.ads.example",
    "https://a.cdn.example:8443",
    "http://a.cdn.example",
  ]) {
    assert.ok(!isServedBy(other), other);
    assert.ok(!isServedBy("https://edge-7.cdn.example", `${other} 9.ts`), other);
  }
});

test("a playlist that the page made itself has no folder, and is no error", () => {
  for (const playlist of ["blob:https://cdn.example/1", "data:audio/mpegurl,%23EXTM3U"]) {
    assert.ok(
      isServed(`https://cdn.example ${hashed("/a/9.ts")}`, "https://cdn.example/a/9.ts", {
        playlist,
      }),
    );
    assert.ok(!isServed(MATCH, "https://cdn.example/9.ts", { playlist }));
  }
});

test("a download beside the swarm moves the CDN's rate only as far as it must", () => {
  const rateAfter = (bytes, swarmBytes) => {
    const meter = new CdnMeter();
    meter.assume({ bandwidthEstimate: 4e6 });
    return meter.sample({ start: 0, first: 0, end: 1000 }, bytes, 4, swarmBytes);
  };
  assert.equal(rateAfter(250_000, 0), 2e6);
  assert.equal(rateAfter(250_000, 250_000), 4e6);
  assert.equal(rateAfter(125_000, 250_000), 3e6);
  assert.equal(rateAfter(1_000_000, 250_000), 8e6);
});
