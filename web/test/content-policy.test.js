// The Content Security Policy that README.md recommends, and what the player says when a part of it is left out.

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { test } from "node:test";
import { scratchFolder } from "./rig/broadcast.js";
import { open } from "./rig/browser.js";
import { here } from "./rig/network.js";
import { Stage, expectMotion, expectState } from "./rig/stage.js";

const ADVICE = /```csp\n(.*?)```/s.exec(readFileSync(here("../../README.md"), "utf8"))[1];

test("the recommended policy is enough, and the player names any part that is missing", async (t) => {
  const stage = new Stage(t);
  const [origin, profile] = [await stage.origin("--cap", "20Mbit"), await stage.profile()];
  await profile.addInitScript(() => {
    window.violations = [];
    addEventListener("securitypolicyviolation", (it) => violations.push(it.effectiveDirective));
  });
  const folder = scratchFolder(stage.network);
  const site = await stage.site(folder);
  // The rig has no certificates.
  const server = `${origin.host.ip}:7350`;
  const advice = ADVICE.replaceAll("s://live.example.org", `://${server}`);
  let pages = 0;
  const visit = (policy, attributes = "") => {
    writeFileSync(
      `${folder}/${++pages}.html`,
      `<meta charset="utf-8"><meta http-equiv="Content-Security-Policy" content="${policy}">
       <script src="swarmcast.js"></script>
       <swarmcast-player link="${origin.link}" ${attributes}></swarmcast-player>`,
    );
    return open(profile, `${site}/${pages}.html`);
  };
  const edited = (from, to) => {
    assert(advice.includes(from), from);
    return advice.replace(from, to);
  };

  const ownWorkers = edited("worker-src blob:", "worker-src 'self'");
  for (const page of [
    await visit(advice),
    await visit(ownWorkers, 'worker-url="swarmcast-worker.js"'),
  ]) {
    await expectMotion(page);
    assert.deepEqual(await page.evaluate(() => violations), []);
    await page.close();
  }
  for (const [policy, words, attributes] of [
    [ownWorkers, "blob: in worker-src"],
    [edited("media-src blob:", "media-src 'self'"), "blob: in media-src"],
    [edited("'wasm-unsafe-eval'", ""), "'wasm-unsafe-eval' in script-src"],
    [edited("connect-src 'self'", "connect-src"), "own address in connect-src"],
    [edited(`http://${server}`, ""), `http://${server} in connect-src`],
    [edited(`http://${server}`, ""), `http://${server} in connect-src`, 'peers="none"'],
  ]) {
    const page = await visit(policy, attributes);
    await expectState(page, "site-policy", words);
    await page.close();
  }
});
