// Finding a tracker that was started after the link was made.

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { test } from "node:test";
import { DIST, start } from "./rig/broadcast.js";
import { Nginx } from "./rig/nginx.js";
import { download, eventually } from "./rig/polling.js";
import { Stage, expectMotion } from "./rig/stage.js";

test("pages find a new tracker by the edge's page or by the list, or else use the origin", async (t) => {
  const stage = new Stage(t);
  const [edgeHost, trackerHost] = [await stage.host(), await stage.host()];
  const [edge, tracker] = [`http://${edgeHost.ip}:8080/live`, `${trackerHost.ip}:7351`];
  const flags = ["--cap", "30Mbit", "--page", DIST, "--edge", edge, "--edge-budget", "30Mbit"];
  const origin = await stage.origin(...flags);
  await Nginx.start(edgeHost, readFileSync(`${origin.data}/edge-nginx.conf`, "utf8"));
  await eventually(() =>
    origin.process.log.some((it) => it.includes(`Watch in a browser: ${edge}/`)),
  );

  const key = `${origin.data}/key-of-tracker`;
  writeFileSync(key, origin.run("tracker-key", "--for", tracker), { mode: 0o600 });
  await start(trackerHost, ["tracker", origin.link, "--key", key, "--listen", tracker]);
  await eventually(async () => (await download(trackerHost, `${edge}/trackers`)).includes(tracker));

  const profile = await stage.profile();
  /** The servers that have answered a page at `url`, in order, once it plays and `last` has. */
  const serversOf = async (url, last, policy) => {
    const [page, servers] = [await profile.newPage(), new Set()];
    page.on("response", (it) => {
      if (it.url().endsWith("/signal") && it.ok()) servers.add(new URL(it.url()).host);
    });
    if (policy) {
      const headers = { "Content-Type": "text/html", "Content-Security-Policy": policy };
      const body = readFileSync(`${DIST}/index.html`);
      await page.route(url.split("#")[0], (route) => route.fulfill({ headers, body }));
    }
    await page.goto(url);
    await eventually(() => servers.has(last));
    await expectMotion(page);
    await page.close();
    return [...servers];
  };

  assert.equal((await serversOf(`${edge}/`, tracker))[0], tracker);

  const [embedded, own] = [`${await stage.site()}/#${origin.link}`, `${origin.host.ip}:7350`];
  assert(!origin.link.includes(tracker));
  await serversOf(embedded, tracker);

  const policy = `connect-src 'self' http://${own} ${new URL(edge).origin}`;
  assert.deepEqual(await serversOf(embedded, own, policy), [own]);
});
