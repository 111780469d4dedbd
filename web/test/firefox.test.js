// Firefox and Chromium, behind the kernel's NATs.

import assert from "node:assert/strict";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { DIST, Origin, scratchFolder, startSite } from "./rig/broadcast.js";
import { FRAMES_PER_S, clipPath } from "./rig/clip.js";
import { KernelInternet } from "./rig/kernel-nat.js";
import { VIEWERS, longestFreeze, reportingPage, timeUntil } from "./rig/reporting.js";
import { Stage } from "./rig/stage.js";

const INPUT = "rtmp://127.0.0.1:1935";
const KEY = "the-stream-key";
/** Eight seconds of the stream. */
const FORWARDED_BYTES = 2e6;
/** Each later encoder's place in the clip, its first timestamp, and how long it is awaited. In seconds. */
const RETURNS = [
  { from: 85, timestamp: 3600, absence: 0 },
  { from: 102, timestamp: 0, absence: 10 },
];

async function broadcast(t, cap) {
  const [{ network }, clip] = [new Stage(t), clipPath(120)];
  const internet = await KernelInternet.start(network, 0.01);
  const flags = ["--input", INPUT, "--input-key", KEY, "--cap", cap];
  const origin = await Origin.start(await internet.server(), undefined, flags);
  const folder = scratchFolder(network);
  writeFileSync(`${folder}/index.html`, reportingPage(origin.link));
  const site = await startSite(await internet.server(), folder, DIST);
  const encode = ({ from, timestamp }) => {
    const command = `-v error -ss ${from} -noaccurate_seek -re -i ${clip} -c copy
      -output_ts_offset ${timestamp} -f flv ${INPUT}/live/${KEY}`;
    return origin.host.spawn("ffmpeg", command.split(/\s+/), { stdio: "ignore" });
  };
  const watch = async (browser, query = "") => {
    const sightings = await VIEWERS[browser](await internet.home("cone"), {
      url: site.url + query,
    });
    await timeUntil(sightings, () => true);
    return sightings;
  };
  return { encode, watch };
}

const PAIRS = [
  ["Firefox", "Chromium"],
  ["Chromium", "Firefox"],
];

/** Waits until one of `givers` has forwarded enough. Meanwhile the picture of `later` must move. */
async function expectFeeding(givers, earlier, later) {
  const began = Date.now();
  const hasForwarded = (giver) => {
    const before = giver.at(-1).forwarded;
    return timeUntil(giver, ({ forwarded }) => forwarded > before + FORWARDED_BYTES);
  };
  await Promise.any(givers.map(hasForwarded)).catch(({ errors }) => assert.fail(`${errors}`));
  assert(longestFreeze(later, began) <= 3000, "the picture moves while it is fed");
  assert(
    [earlier, later].every((it) => it.at(-1).percentByRtp > 80),
    "both are fed by RTP",
  );
}

// The origin can send less than two streams. It sends most to whichever browser has measured the
// faster uplink, so either may feed the other. See journal 870.
describe("one browser feeds another, and both outlast their encoder", { concurrency: true }, () => {
  for (const browsers of PAIRS) {
    test(browsers.join(" is joined by "), async (t) => {
      const { encode, watch } = await broadcast(t, "4Mbit");
      let encoder = encode({ from: 0, timestamp: 0 });
      const viewers = [await watch(browsers[0]), await watch(browsers[1])];
      await expectFeeding(viewers, ...viewers);

      for (const next of RETURNS) {
        encoder.kill("SIGKILL");
        await once(encoder, "exit");
        await sleep(1000 * next.absence);
        const returned = Date.now();
        encoder = encode(next);
        const isWellIn = ({ frame }) => frame >= (next.from + 2) * FRAMES_PER_S;
        await Promise.all(viewers.map((sightings) => timeUntil(sightings, isWellIn)));
        const freezes = viewers.map((sightings) => longestFreeze(sightings, returned));
        t.diagnostic(`${browsers} froze ${freezes} ms after an absence of ${next.absence} s`);
        assert(Math.max(...freezes) <= 3000, `${JSON.stringify(next)}: ${freezes} ms`);
      }
    });
  }
});

// The origin sends a viewer who passes nothing on only what its peers cannot carry. The cap has room
// for that, or the viewer would be let in only on the strength of the giver's measurement.
describe("a browser feeds one that only takes", { concurrency: true }, () => {
  for (const browsers of PAIRS) {
    test(browsers.join(" feeds "), async (t) => {
      const { encode, watch } = await broadcast(t, "8Mbit");
      encode({ from: 0, timestamp: 0 });
      const [giver, taker] = [await watch(browsers[0]), await watch(browsers[1], "/?take")];
      await expectFeeding([giver], giver, taker);
    });
  }

  test("a hidden Firefox feeds another by RTP", async (t) => {
    const { encode, watch } = await broadcast(t, "8Mbit");
    encode({ from: 0, timestamp: 0 });
    const giver = await watch("Firefox", "/?hide");
    await timeUntil(giver, ({ height }) => height === 0);
    const taker = await watch("Firefox", "/?take");
    await timeUntil(giver, ({ forwarded }) => forwarded > FORWARDED_BYTES);
    assert(giver.at(-1).height === 0 && taker.at(-1).percentByRtp > 80);
  });
});
