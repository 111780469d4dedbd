import assert from "node:assert/strict";
import { test } from "node:test";
import { IngestTimes } from "../src/ingest-times.js";

test("the last picture before an outage does not grow young when video comes again", () => {
  const times = new IngestTimes();
  times.append(100, undefined);
  times.append(100.5, 19.5);
  assert.equal(times.shown(19, 20, false), 99.5);

  times.append(110, 20);
  times.append(110.5, 20.5);
  assert.equal(times.shown(20, 21, false), 100.5);
  assert.equal(times.shown(20.5, 21, true), 100.5);
  assert.equal(times.shown(20.5, 21, false), 110);
});

test("a short skip does not make the picture before it seem newer", () => {
  const times = new IngestTimes();
  times.append(100, undefined);
  times.skip();
  times.append(100.9, 20);
  assert.equal(times.shown(20, 20.1, false), 100);
  assert.equal(times.shown(20.5, 20.5, false), 100.9);
});
