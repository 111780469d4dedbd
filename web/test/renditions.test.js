import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { DIST, Origin, scratchFolder, startSite } from "./rig/broadcast.js";
import { launch, newProfile } from "./rig/browser.js";
import { LADDER_HEIGHTS, ladderPath } from "./rig/clip.js";
import { KernelInternet } from "./rig/kernel-nat.js";
import { VIEWERS, longestFreeze, reportingPage, timeUntil } from "./rig/reporting.js";
import { Stage } from "./rig/stage.js";

const [TOP, LOWEST] = [LADDER_HEIGHTS[0], LADDER_HEIGHTS.at(-1)];

/** One transport stream with a video track for each rendition, and a home that can watch it. */
async function broadcastLadder(t) {
  const [{ network }, clip, input] = [new Stage(t), ladderPath(), "udp://127.0.0.1:5000"];
  const internet = await KernelInternet.start(network, 0);
  const flags = ["--input", input, "--cap", "20Mbit"];
  const origin = await Origin.start(await internet.server(), undefined, flags);
  const command = `-v error -re -i ${clip} -map 0 -c copy -f mpegts ${input}?pkt_size=1316`;
  origin.host.spawn("ffmpeg", command.split(" "));
  const folder = scratchFolder(network);
  writeFileSync(`${folder}/index.html`, reportingPage(origin.link));
  const { url } = await startSite(await internet.server(), folder, DIST);
  return { link: origin.link, url, home: await internet.home("cone") };
}

describe("a downlink falls from 10 to 1 Mbit/s and recovers", { concurrency: true }, () => {
  for (const [name, watch] of Object.entries(VIEWERS)) {
    test(`${name} steps down and up again, and the picture keeps moving`, async (t) => {
      const { home, ...broadcast } = await broadcastLadder(t);
      home.shapeDownlink("10mbit");
      const sightings = await watch(home, broadcast);
      await timeUntil(sightings, ({ height }) => height === TOP);
      await sleep(15_000);

      const fell = Date.now();
      home.shapeDownlink("1mbit");
      const down = await timeUntil(sightings, ({ height }) => height < TOP);
      await sleep(15_000);
      const settledAt = sightings.at(-1).height;
      home.shapeDownlink("10mbit");
      const up = await timeUntil(sightings, ({ height }) => height === TOP);
      await sleep(3000);
      const freeze = longestFreeze(sightings, fell);
      t.diagnostic(
        `${name}: down in ${down} ms to ${settledAt}p, up in ${up} ms, froze ${freeze} ms`,
      );
      assert(down <= 8000 && settledAt === LOWEST && up <= 30_000 && freeze <= 2000);
    });
  }
});

test("the menu pins each rendition in turn, with no gap in the picture or the sound", async (t) => {
  const { home, ...broadcast } = await broadcastLadder(t);
  const sightings = await VIEWERS.Chromium(home, broadcast);
  await timeUntil(sightings, ({ height }) => height === TOP);
  await sleep(5000);
  const { page } = sightings;
  const names = await page.getByLabel("Quality").locator("option").allTextContents();
  assert.deepEqual(names, [`Auto (${TOP}p)`, ...LADDER_HEIGHTS.map((it) => `${it}p`)]);
  for (const rendition of [2, 1, 0]) {
    await page.getByLabel("Quality").selectOption(String(rendition));
    await timeUntil(sightings, ({ height }) => height === LADDER_HEIGHTS[rendition]);
  }
  // What has been played is one range only if neither track ever had a hole, or a new decoder.
  const played = await page.locator("video").evaluate(({ played, buffered }) => ({
    ranges: [played.length, buffered.length],
    seconds: played.end(0) - played.start(0),
  }));
  assert.deepEqual(played.ranges, [1, 1]);
  assert(played.seconds > (sightings.at(-1).frame - sightings[0].frame) / 25 - 0.5);
});

test("the rendition fits the player and the site's ceiling, and a choice is remembered", async (t) => {
  const { home, url } = await broadcastLadder(t);
  const phone = { viewport: { width: 390, height: 844 } };
  const page = await (await newProfile(await launch(home), phone)).newPage();
  const shows = (wanted) =>
    page.waitForFunction(
      (height) => document.querySelector("swarmcast-player").player?.media.videoHeight === height,
      wanted,
    );
  const player = page.locator("swarmcast-player");
  await page.goto(url);
  await shows(LOWEST);
  await page.setViewportSize({ width: 1280, height: 800 });
  await shows(TOP);
  await player.evaluate((it) => it.setAttribute("max-bitrate", "1500000"));
  await shows(LADDER_HEIGHTS[1]);
  const names = await page.getByLabel("Quality").locator("option").allTextContents();
  assert.deepEqual(names.slice(1), [`${LADDER_HEIGHTS[1]}p`, `${LOWEST}p`]);

  await page.getByLabel("Quality").selectOption("2");
  await page.reload();
  await shows(LOWEST);
  assert.equal(await page.getByLabel("Quality").inputValue(), "2");
});
