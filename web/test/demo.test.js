// `make demo`, as a newcomer uses it: open both of the addresses that it prints.

import assert from "node:assert/strict";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { SWARMCAST } from "./rig/broadcast.js";
import { launch, newProfile, open } from "./rig/browser.js";
import { here } from "./rig/network.js";
import { Stage } from "./rig/stage.js";

test("the demo and its dashboard count the same viewers, the browser among them", async (t) => {
  const host = await new Stage(t).host();
  const env = { ...process.env, SWARMCAST, VIEWERS: "4" };
  // In a namespace of their own, its processes all die with it.
  const demo = host.spawn("unshare", ["--pid", "--kill-child", here("../../../scripts/demo.sh")], {
    env,
    stdio: ["ignore", "pipe", "inherit"],
  });
  const lines = [];
  createInterface(demo.stdout).on("line", (line) => lines.push(line));
  const printed = async (pattern) => {
    for (let waited = 0; !lines.some((line) => pattern.test(line)); waited++) {
      assert(waited < 900, `never ${pattern}:\n${lines.join("\n")}`);
      await sleep(100);
    }
    return pattern.exec(lines.join("\n"))[1];
  };

  const profile = await newProfile(await launch(host));
  const dashboard = await open(profile, await printed(/Dashboard: +(\S+)/));
  await printed(/^4 watching \(3 high, 1 middle, 0 low\)/m);
  await dashboard.locator("#audience").getByText("Watching 4").waitFor();
  await open(profile, await printed(/Watch: +(\S+)/));
  lines.length = 0;
  await printed(/^5 watching/m);
  await dashboard.locator("#audience").getByText("Watching 5").waitFor();
});
