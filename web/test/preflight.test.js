// A browser asks before it sends some headers: an old one before `Range`, and any before CMCD's.

import { readFileSync } from "node:fs";
import { test } from "node:test";
import { Nginx } from "./rig/nginx.js";
import { eventually } from "./rig/polling.js";
import { Stage } from "./rig/stage.js";

test("the origin and the edge answer a page that sends headers of its own", async (t) => {
  const stage = new Stage(t);
  const host = await stage.host();
  const edge = `http://${host.ip}:8080/live`;
  const origin = await stage.origin(
    "--cap",
    "60Mbit",
    "--hls",
    "--edge",
    edge,
    "--edge-budget",
    "50Mbit",
  );
  await Nginx.start(host, readFileSync(`${origin.data}/edge-nginx.conf`, "utf8"));
  const page = await stage.visit(`${await stage.site()}/`);
  const read = (url) =>
    page.evaluate(async (url) => {
      const response = await fetch(url, { headers: { "CMCD-Session": 'sid="1"' } }).catch(() => {});
      return response?.text();
    }, url);
  // It is 503 until the origin's first reading, up to a second after its start.
  const status = `http://${origin.host.ip}:7350/status`;
  await eventually(async () => (await read(status))?.includes('"state"'));
  await eventually(async () => (await read(`${edge}/hls/master.m3u8`))?.startsWith("#EXTM3U"));
});
