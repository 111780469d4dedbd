// Real OBS stops and starts streaming while tabs watch. Run it with `make obs-test`.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { DIST, Origin } from "./rig/broadcast.js";
import { read, until } from "./rig/browser.js";
import { clipPath } from "./rig/clip.js";
import { Obs } from "./rig/obs.js";
import { Stage, expectMotion } from "./rig/stage.js";

const KEY = "the-stream-key";

test("pictures move within 3 s of each time that OBS starts streaming again", async (t) => {
  const stage = new Stage(t);
  const flags = ["--page", DIST, "--input", "rtmp://0.0.0.0:1935", "--input-key", KEY];
  flags.push("--trust-input-network");
  const origin = await Origin.start(await stage.host(), undefined, flags);
  const url = `http://${origin.host.ip}:7350/`;
  const tabs = [await stage.visit(url), await stage.visit(url), await stage.visit(url)];
  const server = `rtmp://${origin.host.ip}:1935/live`;
  const obs = await Obs.start(await stage.host(), clipPath(120), server, KEY);
  await Promise.all(tabs.map(expectMotion));

  for (const absence of [1, 12, 3]) {
    await sleep(6000);
    const departures = () => origin.process.log.filter((it) => /encoder has gone/.test(it)).length;
    const before = departures();
    await obs.press("StopStream");
    // OBS takes over a second to stop, and ignores Start until just after that.
    await until(tabs[0], () => departures() > before);
    await sleep(1000 * absence);
    await obs.press("StartStream");
    const returned = Date.now();
    // Only a new broadcast can still be moving so long after.
    const hasResumed = ({ sightings }) => sightings.at(-1).at > returned + 8000;
    await Promise.all(tabs.map((page) => until(page, hasResumed)));
    const freezes = (await Promise.all(tabs.map(read))).map(({ sightings }) => {
      const since = sightings.filter(({ at }) => at > returned);
      return Math.max(...since.map(({ at }, nth) => at - (since[nth - 1]?.at ?? returned)));
    });
    t.diagnostic(`away ${absence} s: froze ${freezes} ms`);
    assert(Math.max(...freezes) <= 3000, `away ${absence} s: froze ${freezes} ms`);
  }
  await Promise.all(tabs.map(expectMotion));
  const warnings = origin.process.log.filter((it) => /^Warning/.test(it));
  t.diagnostic(warnings.join("\n"));
  assert(!warnings.some((it) => /keyframe|codec|sound|bursty/.test(it)), `${warnings}`);
});
