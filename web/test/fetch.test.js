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
