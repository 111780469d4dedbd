// Real OBS stops and starts streaming over RTMPS while tabs watch. Run it with `make obs-test`.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { dirname } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { DIST, Origin, scratchFolder } from "./rig/broadcast.js";
import { read, until } from "./rig/browser.js";
import { clipPath } from "./rig/clip.js";
import { Obs } from "./rig/obs.js";
import { Stage, expectMotion } from "./rig/stage.js";

const KEY = "the-stream-key";

test("pictures move within 3 s of each time that OBS starts streaming again", async (t) => {
  const stage = new Stage(t);
  const [host, pem] = [await stage.host(), `${scratchFolder(stage.network)}/origin.pem`];
  const request = `req -x509 -newkey rsa:2048 -nodes -subj /CN=${host.ip} -keyout ${pem} -out ${pem}`;
  execFileSync("openssl", request.split(" "), { stdio: "ignore" });
  const input = ["--input", "rtmps://0.0.0.0:1935", "--input-key", KEY];
  const origin = await Origin.start(host, undefined, ["--page", DIST, "--tls-cert", pem, ...input]);
  const url = `https://${host.ip}:7350/`;
  const tabs = [await stage.visit(url), await stage.visit(url), await stage.visit(url)];
  const server = `rtmps://${host.ip}:1935/live`;
  const obs = await Obs.start(await stage.host(), clipPath(120), server, KEY, dirname(pem));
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
