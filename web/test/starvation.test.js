// The rig's own verdict on a machine that stops it.

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { test } from "node:test";
import { here } from "./rig/network.js";

const STOP = "sleep 2; kill -STOP $PPID; sleep 2; kill -CONT $PPID; sleep 1";

/** Runs a test whose own thread waits for this shell `command`, as if it were in that `file`. */
function runTestOf(command, file = "standby.test.js") {
  const script = `
    import { execSync } from "node:child_process";
    import { test } from "node:test";
    import { Processes } from ${JSON.stringify(here("network.js"))};
    test("it asserts nothing", (t) => {
      new Processes().closeAfter(t);
      execSync(${JSON.stringify(command)});
    });`;
  const options = { encoding: "utf8", env: { ...process.env, NODE_TEST_CONTEXT: undefined } };
  return spawnSync(process.execPath, ["--input-type=module", "-e", script, file], options);
}

test("a timed test that the machine stopped for two seconds fails, and says why", () => {
  const run = runTestOf(STOP);
  assert.equal(run.status, 1);
  assert.match(run.stderr, /STARVED.*up to \d{4,} ms late/);
});

test("a test that only waits for a program of its own is not starved", () => {
  const run = runTestOf("sleep 3");
  assert.equal(run.status, 0, run.stderr);
});

test("a test that times nothing stands by its assertions, and says how late the machine was", () => {
  const run = runTestOf(STOP, "controls.test.js");
  assert.equal(run.status, 0, run.stderr);
  assert.match(run.stdout, /up to \d{4,} ms late/);
});
