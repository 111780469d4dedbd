// What the page concludes from the answers to `/status`.

import assert from "node:assert/strict";
import { test } from "node:test";
import { AirWatch } from "../src/air-watch.js";
import { NO_STREAM, OTHER_STREAM, askOrigins } from "../src/next-broadcast.js";
import { UNKNOWN_LINK } from "../src/strings.js";

const LINK = `swarmcast://${"ab".repeat(32)}@origin.example:7350?name=cup`;
globalThis.location = { protocol: "http:", href: "http://site.example/" };

const answerWith = (status, body) =>
  (globalThis.fetch = async () => new Response(body, { status }));

test("a proxy's error is no proof that a broadcast has gone or been replaced", async () => {
  for (const [status, body, conclusion] of [
    [502, '{"message":"Bad gateway"}', undefined],
    [200, '{"message":"Down for maintenance"}', undefined],
    [404, "default backend - 404", undefined],
    [404, "", NO_STREAM],
    [200, '{"stream":"cdcd"}', OTHER_STREAM],
  ]) {
    answerWith(status, body);
    assert.deepEqual(await askOrigins(LINK), [conclusion], body);
  }
});

test("a server that has no such name is not said to be out of reach", async (t) => {
  answerWith(404, "");
  const viewing = new AbortController();
  t.after(() => viewing.abort());
  const viewer = { hasHadVideo: false, isOverdue: true };
  let watch;
  await new Promise((resolve) => {
    watch = new AirWatch(LINK, resolve, viewing.signal);
    watch.decide(["connecting"], viewer);
  });
  assert.deepEqual(watch.decide(["unreachable"], viewer), ["unreachable", UNKNOWN_LINK]);
});
