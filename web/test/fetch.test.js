import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { test } from "node:test";
import { execFileSync } from "node:child_process";
import { fetchObject } from "../src/edge.js";

test("an edge cannot redirect a tab's fetch to someone else", async (t) => {
  execFileSync("ip", ["link", "set", "lo", "up"]);
  const paths = [];
  const server = createServer(({ url }, response) => {
    paths.push(url);
    response.writeHead(url === "/object" ? 302 : 200, { location: "/victim" }).end("x");
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  const url = `http://127.0.0.1:${server.address().port}/object`;
  const [status] = await fetchObject(url, undefined, 100, 30_000, t.signal);
  assert.deepEqual([status, paths], [0, ["/object"]]);
});

test("a failure with no head is a refusal only from a server that has just answered", async (t) => {
  let now = 0;
  t.mock.method(performance, "now", () => now);
  const statusAfter = async (ms, answer) => {
    now += ms;
    t.mock.method(globalThis, "fetch", answer, { times: 1 });
    return (await fetchObject("https://cdn.test/object", undefined, 100, 50, t.signal))[0];
  };
  const unreadable = () => Promise.reject(new TypeError("Failed to fetch"));
  const silent = (_, { signal }) => once(signal, "abort").then(unreadable);
  const withBody = (bytes) => async () => new Response(new Uint8Array(bytes));
  assert.equal(await statusAfter(0, unreadable), 0);
  assert.equal(await statusAfter(0, withBody(100)), 200);
  assert.equal(await statusAfter(500, unreadable), 429);
  assert.equal(await statusAfter(0, silent), 0);
  assert.equal(await statusAfter(0, withBody(101)), 0);
  assert.equal(await statusAfter(3_000, unreadable), 0);
});
