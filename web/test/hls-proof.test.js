// When the loader trusts the swarm, over a run of segments. The player is on match B.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { test } from "node:test";
import { loaderClass } from "../src/hls/loader.js";
import { hashOf, namesOf } from "../src/hls/names.js";
import { Proof } from "../src/hls/proof.js";
import { Scheduler } from "../src/hls/scheduler.js";
import { Store } from "../src/hls/store.js";

const BYTES = 20_000;

class Player {
  hasMismatched = false;
  ranges = 0;
  #store = new Store();
  #Loader;
  #onCdn;

  /** The swarm's origin follows the folder `root`. One of release 0.6 does not say which. */
  constructor(root) {
    this.#store.rootHash = root && hashOf(root);
    const hls = { media: { currentTime: 0, playbackRate: 1 }, levels: [], bandwidthEstimate: 8e6 };
    hls.latestLevelDetails = { edge: 12, targetduration: 4 };
    const scheduler = (this.scheduler = new Scheduler(hls, this.#store));
    scheduler.root = new URL("https://cdn.example/b/");
    scheduler.joinedAt = performance.now();
    const body = ({ rangeStart, rangeEnd }) => {
      this.ranges += Number(Boolean(rangeEnd));
      return new Uint8Array(this.#onCdn.subarray(rangeStart, rangeEnd)).buffer;
    };
    class Cdn {
      stats = { loading: {}, loaded: BYTES };
      load = (context, _, { onSuccess }) => onSuccess({ data: body(context) }, this.stats);
      destroy() {}
    }
    this.totals = { swarm: 0, cdn: 0 };
    this.#Loader = loaderClass(Cdn, {
      ...{ scheduler, store: this.#store, totals: this.totals, downloads: new Map() },
      rangesFrom: 0,
      proof: new Proof(scheduler, () => (this.hasMismatched = true)),
      describe: (_, context) => scheduler.describe(context, performance.now()),
    });
  }

  bring(path, bytes) {
    const [name] = namesOf({ url: `https://cdn.example${path}` }, this.scheduler.root);
    this.#store.add({ name, digest: "", total: BYTES, offset: 0, bytes }, performance.now());
  }

  load(path, cc, onCdn) {
    this.#onCdn = onCdn;
    const frag = { type: "main", level: 0, start: 8, duration: 4, cc };
    return new Promise((resolve) => {
      const onSuccess = ({ data }) => resolve(Buffer.from(data));
      new this.#Loader({}).load({ url: `https://cdn.example${path}`, frag }, {}, { onSuccess });
    });
  }

  /** Loads a segment that the swarm has too, and returns whether it was taken from there. */
  async savesOn(path, cc) {
    const [bytes, before] = [randomBytes(BYTES), this.totals.swarm];
    this.bring(path, bytes);
    assert((await this.load(path, cc, bytes)).equals(bytes));
    return this.totals.swarm > before;
  }

  /** Returns whether it gets its own segment, when the swarm has match A's of that name. */
  async keepsToItsMatch(path, cc) {
    const own = randomBytes(BYTES);
    this.bring(path, randomBytes(BYTES));
    return (await this.load(path, cc, own)).equals(own);
  }
}

test("a slate that two matches share does not vouch for what follows it", async () => {
  for (const [folder, cc] of [
    ["/slate", 1],
    ["/slate", 0],
    ["/b/slate", 1],
  ]) {
    const player = new Player();
    assert(!(await player.savesOn(`${folder}/1.ts`, 0)));
    assert(await player.savesOn(`${folder}/2.ts`, 0));
    assert(await player.keepsToItsMatch("/b/1.ts", cc), `after ${folder}`);
    assert(player.hasMismatched);
  }
});

test("nor does one folder for another, to which the playlist has been redirected", async () => {
  const player = new Player();
  await player.savesOn("/b/1.ts", 0);
  player.scheduler.root = new URL("https://cdn.example/c/");
  assert(await player.keepsToItsMatch("/c/2.ts", 0));
});

test("a slate in the match's own folder, with no discontinuity after it, does not vouch for the match", async () => {
  const player = new Player("/a/");
  await player.savesOn("/b/1.ts", 0);
  assert(await player.keepsToItsMatch("/b/2.ts", 0));
  assert(player.hasMismatched);
});

test("only a viewer whose folder is not the origin's, as with a token in it, checks each segment", async () => {
  for (const [root, ranges] of [
    ["/b/", 0],
    [undefined, 0],
    ["/origins-token/b/", 2],
  ]) {
    const [player, saved] = [new Player(root), []];
    for (const nth of [0, 1, 2]) saved.push(await player.savesOn(`/b/${nth}.ts`, 0));
    assert.deepEqual([saved, player.ranges], [[false, true, true], ranges]);
  }
});

test("a discontinuity costs the right link one segment", async () => {
  const [player, saved] = [new Player(), []];
  for (const [nth, cc] of [0, 0, 1, 1].entries())
    saved.push(await player.savesOn(`/b/${nth}.ts`, cc));
  assert.deepEqual(saved, [false, true, false, true]);
});

test("a swarm that is not yet trusted is not waited for, and is compared when it has come", async () => {
  const [player, bytes] = [new Player(), randomBytes(BYTES)];
  const loading = player.load("/b/1.ts", 0, bytes);
  assert.equal(player.totals.cdn, BYTES);
  await loading;
  player.bring("/b/1.ts", bytes);
  assert(await player.savesOn("/b/2.ts", 0));
});
