// The loader's dealings with the CDN, against a stand-in for hls.js and with no browser.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { test } from "node:test";
import { loaderClass } from "../src/hls/loader.js";
import { withoutSecrets } from "../src/hls/names.js";
import { ANY_STREAM, Proof } from "../src/hls/proof.js";
import { Scheduler } from "../src/hls/scheduler.js";
import { Store } from "../src/hls/store.js";
import { knownIssue } from "./rig/known-issue.js";

const SEGMENT = randomBytes(100_000);

/** The swarm has brought `start` to `end` of a segment that is needed in `ahead` seconds. */
function request({
  start,
  end,
  ahead = 0,
  cdn = SEGMENT,
  hasRanges = true,
  joinedAt,
  name = "1.ts",
  swarm = SEGMENT,
  query = "",
  rangesFrom = 0,
  rangeError,
  ignoreQuery,
  isUnproven,
  cameMsAgo = 0,
}) {
  const [store, asked] = [new Store(), []];
  const bring = (offset, until) => {
    const piece = {
      name: `https://cdn.example ${withoutSecrets(...`/${name}`.match(/([^?]*)(.*)/).slice(1))}`,
      digest: "",
      total: SEGMENT.length,
      offset,
    };
    store.add({ ...piece, bytes: swarm.subarray(offset, until) }, performance.now() - cameMsAgo);
  };
  class Cdn {
    stats = { loading: {} };
    load({ rangeStart, rangeEnd }, _, { onSuccess, onError }) {
      asked.push(rangeEnd ? [rangeStart, rangeEnd] : "whole");
      if (rangeEnd && rangeError) return queueMicrotask(() => onError(rangeError));
      const body = new Uint8Array(rangeEnd && hasRanges ? cdn.subarray(rangeStart, rangeEnd) : cdn);
      Object.assign(this.stats, { loaded: body.length, loading: { start: 0, first: 1, end: 9 } });
      queueMicrotask(() => onSuccess({ data: body.buffer }, this.stats));
    }
    destroy() {}
  }
  const media = { currentTime: 0, playbackRate: 1 };
  const hls = { media, levels: [], bandwidthEstimate: 8e6 };
  hls.latestLevelDetails = { edge: ahead + 4, targetduration: 4 };
  const scheduler = new Scheduler(hls, store, { ignoreQuery });
  const proof = new Proof(scheduler, () => asked.push("mismatch"));
  if (!isUnproven) proof.covers = () => true;
  const shared = {
    ...{ scheduler, store, totals: { swarm: 0, cdn: 0 }, downloads: new Map(), rangesFrom },
    proof,
    describe: (_, context) => scheduler.describe(context, performance.now()),
  };
  if (end) bring(start, end);
  if (joinedAt) scheduler.joinedAt = joinedAt;
  const loader = new (loaderClass(Cdn, shared))({});
  const frag = { type: "main", level: 0, start: ahead, duration: 4 };
  const outcome = new Promise((resolve) => {
    const onSuccess = ({ data }) => resolve(Buffer.from(data));
    const context = { url: `https://cdn.example/1.ts${query}`, frag, rangeStart: 0, rangeEnd: 0 };
    loader.load(context, {}, { onSuccess, onAbort: () => resolve("aborted") });
  });
  return { outcome, asked, bring, loader, totals: shared.totals, shared };
}

test("with time in hand it waits for the swarm, and reports the CDN's speed", async () => {
  const { outcome, asked, bring, loader } = request({ start: 0, end: 10_000, ahead: 8 });
  bring(10_000, 100_000);
  assert.deepEqual([await outcome, asked], [SEGMENT, []]);
  assert.equal(Math.round(loader.stats.loading.end - loader.stats.loading.first), 100);
});

test("a swarm that has brought nothing is waited for only while it is being joined, and there is time", async () => {
  const joinedAt = performance.now();
  const joining = request({ ahead: 8, joinedAt });
  joining.bring(0, 100_000);
  assert.deepEqual([await joining.outcome, joining.asked], [SEGMENT, []]);
  assert.deepEqual(request({ ahead: 8, joinedAt: joinedAt - 5000 }).asked, ["whole"]);
  assert.deepEqual(request({ ahead: 1, joinedAt }).asked, ["whole"]);
});

test("with no time left, only the missing end or beginning is fetched", async () => {
  for (const [start, end, range] of [
    [0, 60_000, [59_744, 100_000]],
    [40_000, 100_000, [0, 40_256]],
  ]) {
    const { outcome, asked, totals } = request({ start, end });
    assert.deepEqual([await outcome, asked], [SEGMENT, [range]]);
    assert.deepEqual(totals, { swarm: 59_744, cdn: 40_256 });
  }
});

test("a CDN that ignores ranges, or has other bytes, is never spliced with the swarm", async () => {
  const ignoring = request({ start: 0, end: 60_000, hasRanges: false });
  assert.deepEqual(await ignoring.outcome, SEGMENT);
  const cdn = randomBytes(SEGMENT.length);
  const other = request({ start: 0, end: 60_000, cdn });
  assert.deepEqual([await other.outcome, other.asked.slice(1)], [cdn, ["mismatch", "whole"]]);
});

test("nothing of the swarm's is played unchecked until a segment has agreed with the CDN's", async () => {
  for (const rangesFrom of [0, Infinity]) {
    const first = { start: 0, end: SEGMENT.length, isUnproven: true, rangesFrom };
    const [same, other] = [request(first), request({ ...first, swarm: randomBytes(100_000) })];
    assert((await same.outcome).equals(SEGMENT) && (await other.outcome).equals(SEGMENT));
    const isProven = same.shared.proof.covers({ scope: ANY_STREAM }, performance.now());
    assert.deepEqual([isProven, other.asked.includes("mismatch")], [true, true]);
  }
});

test("an earlier segment of the same name is not played, and is no reason to leave", async () => {
  const swarm = randomBytes(100_000);
  const { outcome, asked } = request({ start: 0, end: swarm.length, swarm, cameMsAgo: 20_000 });
  assert((await outcome).equals(SEGMENT) && !asked.includes("mismatch"));
});

const DOUBTFUL = { start: 0, end: SEGMENT.length, name: "1.ts?", ignoreQuery: true };

test("a segment that the origin fetched with a query is checked against a little of the CDN's", async () => {
  const { outcome, asked, totals } = request(DOUBTFUL);
  assert.deepEqual([await outcome, asked], [SEGMENT, [[98_976, 100_001]]]);
  assert.deepEqual(totals, { swarm: 98_976, cdn: 1024 });
});

test("an advertisement that has taken the name of such a segment is not played", async () => {
  const padded = () => Buffer.concat([randomBytes(90_000), Buffer.alloc(10_000, 0xff)]);
  for (const [swarm, cdn, hasRanges] of [
    [randomBytes(100_000), SEGMENT, true],
    [randomBytes(100_000), SEGMENT, false],
    [SEGMENT, randomBytes(99_500), true],
    [padded(), padded(), true],
  ]) {
    const { outcome, asked } = request({ ...DOUBTFUL, swarm, cdn, hasRanges });
    assert.deepEqual([await outcome, asked.slice(1)], [cdn, ["whole"]]);
  }
});

test("nor is one that the origin fetched with no query, by a viewer whose address has one", async () => {
  const whole = { start: 0, end: SEGMENT.length, query: "?from=match", ignoreQuery: true };
  assert.deepEqual(await request({ ...whole, swarm: randomBytes(100_000) }).outcome, SEGMENT);
  const { outcome, asked } = request(whole);
  assert.deepEqual([await outcome, asked], [SEGMENT, [[98_976, 100_001]]]);
});

test("nor is a part of one, where it has the same padding as the segment", async () => {
  const padded = () => randomBytes(100_000).fill(0xff, 30_000, 70_000);
  for (const part of [{ end: 60_000 }, { start: 40_000 }]) {
    const [swarm, cdn] = [padded(), padded()];
    assert.deepEqual(await request({ ...DOUBTFUL, ...part, swarm, cdn }).outcome, cdn);
  }
});

test("a segment is not cut to the length of an advertisement that begins as it does", async () => {
  const cdn = Buffer.concat([SEGMENT, randomBytes(20_000)]);
  for (const end of [60_000, 100_000]) {
    assert((await request({ ...DOUBTFUL, end, cdn }).outcome).equals(cdn));
  }
});

test("an advertisement that copies the compared bytes is not played either", async () => {
  const swarm = Buffer.concat([randomBytes(98_000), SEGMENT.subarray(98_000)]);
  for (const [name, query] of [
    ["1.ts?", ""],
    ["1.ts?", "?from=match"],
    ["1.ts", "?from=match"],
    ["1.ts?advertisement", "?from=match"],
    ["https://cdn.example 1.ts?", ""],
  ]) {
    for (const end of [99_500, 100_000]) {
      const { outcome, asked } = request({ start: 0, end, swarm, name, query });
      assert((await outcome).equals(SEGMENT), `${name} was played for 1.ts${query}`);
      assert.deepEqual(asked, ["whole"]);
    }
  }
});

test("with ignoreQuery, an advertisement that copies the compared bytes is not played", async () => {
  const swarm = Buffer.concat([randomBytes(98_000), SEGMENT.subarray(98_000)]);
  const played = await request({ ...DOUBTFUL, swarm }).outcome;
  knownIssue(() => assert.ok(played.equals(SEGMENT)));
});

test("padding just before the missing end does not cost a whole download at the last moment", async () => {
  const cdn = Buffer.from(SEGMENT).fill(0xff, 57_952, 60_000);
  const { outcome, asked } = request({ ...DOUBTFUL, end: 60_000, swarm: cdn, cdn });
  assert.deepEqual([await outcome, asked], [cdn, [[56_928, 100_001]]]);
});

test("a CDN that has no ranges is left the time to send the whole", () => {
  // The reserve is 2 s, and the whole is allowed 0.2 s.
  const { asked } = request({ ...DOUBTFUL, end: 99_000, ahead: 2.1, rangesFrom: Infinity });
  assert.deepEqual(asked, ["whole"]);
});

test("ranges are tried again after one has failed, but not after one was ignored", async () => {
  const failed = request({ ...DOUBTFUL, rangeError: { code: 0 } });
  const ignored = request({ ...DOUBTFUL, hasRanges: false });
  assert.deepEqual([await failed.outcome, await ignored.outcome], [SEGMENT, SEGMENT]);
  assert(failed.shared.rangesFrom > 0 && failed.shared.rangesFrom <= performance.now() + 60_000);
  assert.equal(ignored.shared.rangesFrom, Infinity);
});

test("only the origin's very query, or none on either side, spares the check", async () => {
  for (const query of ["", "?n=1"]) {
    for (const ignoreQuery of [false, true]) {
      const { outcome, asked } = request({ ...DOUBTFUL, name: `1.ts${query}`, query, ignoreQuery });
      assert.deepEqual([await outcome, asked], [SEGMENT, []]);
    }
  }
});

test("a request that is waiting can be aborted", async () => {
  const { outcome, asked, loader } = request({ start: 0, end: 10_000, ahead: 8 });
  loader.abort();
  assert.deepEqual([await outcome, asked, loader.stats.aborted], ["aborted", [], true]);
});
