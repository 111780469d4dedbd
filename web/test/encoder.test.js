import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { DIST, Origin } from "./rig/broadcast.js";
import { open, read, until } from "./rig/browser.js";
import { FRAMES_PER_S, clipPath } from "./rig/clip.js";
import { Stage, expectMotion } from "./rig/stage.js";

const KEY = "the-stream-key";
const INPUTS = {
  RTMP: ["rtmp://127.0.0.1:1935", `-f flv rtmp://127.0.0.1:1935/live/${KEY}`],
  SRT: ["srt://127.0.0.1:9000", `-f mpegts srt://127.0.0.1:9000?passphrase=${KEY}`],
  "a pipe": ["-", "-f mpegts -"],
};
/** Each encoder's place in the clip, its first timestamp, and how long it is awaited. In seconds. */
const RETURNS = [
  { from: 30, timestamp: 0, absence: 0 },
  { from: 60, timestamp: 3600, absence: 0 },
  { from: 90, timestamp: 0, absence: 10 },
];

for (const [name, [input, output]] of Object.entries(INPUTS)) {
  test(`the picture moves within 3 s of an encoder's return by ${name}`, async (t) => {
    const [stage, clip] = [new Stage(t), clipPath(120)];
    const flags = [
      "--page",
      DIST,
      "--input",
      input,
      ...(input === "-" ? [] : ["--input-key", KEY]),
    ];
    const origin = await Origin.start(await stage.host(), undefined, flags);
    const encode = ({ from, timestamp }) => {
      const command = `-v error -ss ${from} -noaccurate_seek -re -i ${clip} -c copy
        -output_ts_offset ${timestamp} ${output}`;
      const stdio = ["ignore", origin.process.stdin, "inherit"];
      return origin.host.spawn("ffmpeg", command.split(/\s+/), { stdio });
    };
    const page = await open(await stage.profile(), `http://${origin.host.ip}:7350/`);
    let encoder = encode({ from: 0, timestamp: 0 });
    await expectMotion(page);

    for (const next of RETURNS) {
      await page.waitForTimeout(4000);
      encoder.kill("SIGKILL");
      await once(encoder, "exit");
      await page.waitForTimeout(1000 * next.absence);
      const returned = Date.now();
      encoder = encode(next);
      const isNew = ({ frame }) => frame >= (next.from - 2) * FRAMES_PER_S;
      await until(page, ({ sightings }) => sightings.filter(isNew).length >= 10);

      // It may first show what it had in hand, which is not a freeze.
      const since = (await read(page)).sightings.filter(({ at }) => at > returned);
      const freeze = Math.max(...since.map(({ at }, nth) => at - (since[nth - 1]?.at ?? returned)));
      t.diagnostic(`froze ${freeze} ms, new at ${since.find(isNew).at - returned} ms`);
      assert(freeze <= 3000, `${JSON.stringify(next)} froze the picture for ${freeze} ms`);
    }
  });
}
