// The rig's network must cause no fault that a test has not asked for. See journal 5750.

import assert from "node:assert/strict";
import { once } from "node:events";
import { existsSync, mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { test } from "node:test";
import { startSite } from "./rig/broadcast.js";
import { Network } from "./rig/network.js";
import { eventually } from "./rig/polling.js";

test("the router goes on forwarding while it adds a host", async (t) => {
  const [folder, path] = [mkdtempSync(`${tmpdir()}/swarmcast-web-`), process.env.PATH];
  const slowIp = `while [ -e ${folder}/hold ]; do touch ${folder}/held; sleep 0.05; done`;
  writeFileSync(`${folder}/ip`, `#!/bin/sh\n${slowIp}\nPATH="${path}" exec ip "$@"\n`, {
    mode: 0o755,
  });
  process.env.PATH = `${folder}:${path}`;
  const network = new Network();
  network.closeAfter(t);
  network.onClose(() => rmSync(folder, { recursive: true, force: true }));
  const [client, server] = [await network.addHost(), await network.addHost()];
  const { url } = await startSite(server, folder);

  writeFileSync(`${folder}/hold`, "");
  const adding = network.addHost();
  await eventually(() => existsSync(`${folder}/held`));
  const fetching = client.spawn(process.execPath, ["-e", `fetch("${url}/hold")`]);
  const [status] = await once(fetching, "exit");
  rmSync(`${folder}/hold`);
  await adding;
  assert.equal(status, 0);
});
