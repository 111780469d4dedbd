// Downloads of the player's own files, from stand-ins for two origins, on a clock that the test moves.

import assert from "node:assert/strict";
import { test } from "node:test";
import { surely } from "../src/import-again.js";
import { PlayerFiles } from "../src/player-files.js";

const [FIRST, SECOND] = ["https://a.example", "https://b.example"];
const NEVER = new Promise(() => {});

/** `servers` says of each origin whether it is "well", "slow", "dead" or "silent". */
function download(t, servers) {
  const [timers, asked, outcome] = [[], [], {}];
  let now = 0;
  t.mock.method(globalThis, "setTimeout", (run, ms) => timers.push({ run, at: now + ms }));
  const answer = (url, isProbe) => {
    const state = servers[new URL(url).origin];
    if (state === "dead") return Promise.reject(new TypeError());
    return state === "well" || (state === "slow" && isProbe) ? Promise.resolve(url) : NEVER;
  };
  globalThis.fetch = (url) => answer(url, true);
  const files = new PlayerFiles(`${FIRST}/swarmcast.js`);
  files.useServers({ origin: `${FIRST}:443/cup`, standby: `${SECOND}/cup` });
  const load = (url) => (asked.push(url), answer(url, false));
  files.get("core", load).then(
    (url) => (outcome.url = url),
    () => (outcome.hasFailed = true),
  );
  return async (seconds) => {
    for (const end = now + 1000 * seconds; now <= end; now += 500) {
      for (const timer of timers.filter((it) => it.at === now)) timer.run();
      await new Promise(setImmediate);
    }
    return { ...outcome, asked: [...asked] };
  };
}

test("a file comes from the other origin if its own is dead or silent", async (t) => {
  for (const state of ["dead", "silent"]) {
    const after = download(t, { [FIRST]: state, [SECOND]: "well" });
    assert.equal((await after(7)).url, `${SECOND}/core`, state);
  }
});

test("a slow download gets no rival for half a minute, and then has one", async (t) => {
  const after = download(t, { [FIRST]: "slow", [SECOND]: "well" });
  assert.deepEqual((await after(25)).asked, [`${FIRST}/core`]);
  assert.equal((await after(10)).url, `${SECOND}/core`);
});

test("it fails once it has failed at both", async (t) => {
  const { hasFailed, asked } = await download(t, { [FIRST]: "dead", [SECOND]: "dead" })(60);
  assert.deepEqual([hasFailed, asked.length], [true, 2]);
});

test("a bundled module that has failed is asked for at another address each time", async () => {
  const failure = new TypeError(`error loading dynamically imported module: ${FIRST}/core.js`);
  const again = () => surely(Promise.reject(failure), async (url) => url);
  assert.deepEqual([await again(), await again()], [`${FIRST}/core.js?1`, `${FIRST}/core.js?2`]);
});
