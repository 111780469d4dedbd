// The loader's module between stand-ins for hls.js and a CDN, with no browser. `crates/loader` tests its rules.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { readFile } from "node:fs/promises";
import { test } from "node:test";
import { Engine } from "../src/hls/engine.js";
import { loaderClass } from "../src/hls/loader.js";
import { readMirrors } from "../src/hls/mirrors.js";

const MODULE = new URL("../core/loader/core_bg.wasm", import.meta.url);
const SEGMENT = randomBytes(100_000);

/** A player whose CDN sends 8 Mbit/s. */
class Player {
  asked = [];
  engine = new Engine(() => readFile(MODULE), "", false);
  #hls = { config: {}, media: { currentTime: 0, playbackRate: 1 }, levels: [] };

  /** One whose swarm has agreed with its CDN. */
  static async proven(rangeError) {
    const player = new Player(rangeError);
    await new Promise((resolve) => player.engine.whenReady(resolve));
    player.bring("0.ts", 0, SEGMENT.length);
    await player.load("0.ts", 0).outcome;
    player.asked.length = 0;
    return player;
  }

  constructor(rangeError) {
    const { asked } = this;
    class Cdn {
      stats = { loading: {} };
      load({ rangeStart, rangeEnd }, _, { onSuccess, onError }) {
        asked.push(rangeEnd ? [rangeStart, rangeEnd] : "whole");
        if (rangeEnd && rangeError) return queueMicrotask(() => onError(rangeError));
        const body = new Uint8Array(SEGMENT.subarray(rangeStart, rangeEnd));
        Object.assign(this.stats, {
          loaded: body.length,
          loading: { start: 0, first: 0, end: 100 },
        });
        queueMicrotask(() => onSuccess({ data: body.buffer }, this.stats));
      }
      destroy() {}
    }
    this.Loader = loaderClass(Cdn, this.#hls, this.engine);
    this.engine.whenReady((core) => core.setRoot("https://cdn.example/master.m3u8"));
  }

  bring(file, start, end) {
    const [head, name] = [Buffer.alloc(25), Buffer.from(`https://cdn.example ${file}`)];
    head.writeUInt32BE(head.length + name.length + end - start);
    head.write("hlsp", 4);
    head.writeUInt32BE(SEGMENT.length, 16);
    head.writeUInt32BE(start, 20);
    head[24] = name.length;
    const box = Buffer.concat([head, name, SEGMENT.subarray(start, end)]);
    this.engine.call((core) => core.onGeneration(performance.now(), box, true));
  }

  /** Asks for a segment that is needed in `ahead` seconds. */
  load(file, ahead) {
    this.#hls.latestLevelDetails = { live: true, edge: ahead + 4, targetduration: 4 };
    const loader = new this.Loader(this.#hls.config);
    const frag = { type: "main", level: 0, cc: 0, start: ahead, duration: 4 };
    const outcome = new Promise((resolve) => {
      const onSuccess = ({ data }) => resolve(Buffer.from(data).equals(SEGMENT));
      loader.load(
        { url: `https://cdn.example/${file}`, frag },
        {},
        { onSuccess, onAbort: () => resolve("aborted") },
      );
    });
    return { loader, outcome };
  }
}

test("a request does not wait for the module, and the loader still learns of it", async () => {
  const player = new Player();
  const { outcome } = player.load("1.ts", 8);
  assert.deepEqual([player.asked, await outcome], [["whole"], true]);
  await new Promise((resolve) => player.engine.whenReady(resolve));
  assert.equal(player.engine.unseenBytes, SEGMENT.length);
  assert(player.engine.call((core) => core.review(performance.now(), true, true, 0)));
});

test("with time in hand it waits for the swarm, and reports the CDN's speed", async () => {
  const player = await Player.proven();
  player.bring("1.ts", 0, 10_000);
  const { outcome, loader } = player.load("1.ts", 8);
  player.bring("1.ts", 10_000, 100_000);
  assert.deepEqual([await outcome, player.asked], [true, []]);
  assert.equal(Math.round(loader.stats.loading.end - loader.stats.loading.first), 100);
});

test("with no time left the missing end is fetched, or the whole if that fails", async () => {
  for (const [rangeError, after] of [
    [undefined, []],
    [{ code: 0 }, ["whole"]],
  ]) {
    const player = await Player.proven(rangeError);
    player.bring("1.ts", 0, 60_000);
    assert(await player.load("1.ts", 0).outcome);
    assert.deepEqual(player.asked, [[59_744, 100_001], ...after]);
  }
});

test("a request that is waiting can be aborted", async () => {
  const player = await Player.proven();
  player.bring("1.ts", 0, 10_000);
  const { outcome, loader } = player.load("1.ts", 8);
  loader.abort();
  assert.deepEqual([await outcome, player.asked, loader.stats.aborted], ["aborted", [], true]);
});

test("a request that is waiting goes to the CDN if the module fails", async () => {
  const player = await Player.proven();
  player.bring("1.ts", 0, 10_000);
  const { outcome } = player.load("1.ts", 8);
  player.engine.call(() => assert.fail("as a trap would"));
  assert.deepEqual([await outcome, player.asked, player.engine.hasFailed], [true, ["whole"], true]);
});

test("a mirror that is not just a scheme and a host is refused at once", () => {
  assert.equal(
    readMirrors(["https://B.example:443/", "http://*.a.example:81"]),
    "https://b.example http://*.a.example:81",
  );
  for (const bad of [
    "b.example",
    "b.example:443",
    "https://b.example/live/",
    "https://b*.example",
    "https://a.example,b.example",
  ])
    assert.throws(() => readMirrors([bad]), /TypeError: write a mirror as/);
});
