// What a viewer is told, and can do, while a broadcast has no video.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { Origin, scratchFolder } from "./rig/broadcast.js";
import { open, read, until } from "./rig/browser.js";
import { FRAMES_PER_S, clipPath } from "./rig/clip.js";
import { serve } from "./rig/matches.js";
import { here } from "./rig/network.js";
import { eventually } from "./rig/polling.js";
import { act, playOn, timelineOf, visit } from "./rig/rewind.js";
import { Stage, expectMotion, expectState } from "./rig/stage.js";

/** The states that a page changes to in the next `ms`. */
const changesIn = (page, ms) =>
  page.locator("swarmcast-player").evaluate(async (element, ms) => {
    const states = [];
    element.addEventListener("statechange", ({ detail }) => states.push(detail));
    await new Promise((resolve) => setTimeout(resolve, ms));
    return states;
  }, ms);

async function watchMatch(t) {
  const stage = new Stage(t);
  const { stream, publish } = await serve(await stage.host(), "--cap 60Mbit --rewind 1h");
  const cup = await stream("add", "cup");
  const encoder = publish(cup);
  const page = await visit(stage, cup.page, {}, { viewport: { width: 1280, height: 800 } });
  await playOn(page, "live", 12 * FRAMES_PER_S);
  return { stream, encoder, page, publishAgain: () => publish(cup) };
}

// Encoding a clip would hold up a test that is already broadcasting.
clipPath(120);

describe("off air", { concurrency: true }, () => {
  test("nobody is told of a queue before there is any video", async (t) => {
    const stage = new Stage(t);
    const origin = await Origin.start(await stage.host(), undefined, ["--cap", "4Mbit"]);
    const [url, profile] = [`${await stage.site()}/#${origin.link}`, await stage.profile()];
    await profile.addInitScript(() => localStorage.setItem("swarmcast-upload", "0"));
    const wait = async () => {
      const page = await open(profile, url);
      await until(page, ({ state }) => state === "not-started");
      assert.deepEqual(await changesIn(page, 25_000), []);
    };
    await Promise.all([wait(), wait(), wait()]);
  });

  test("old video that runs out gives one message, and a step back crosses the break", async (t) => {
    const { encoder, page, publishAgain } = await watchMatch(t);
    const link = await page.getByRole("link", { name: "All matches" }).boundingBox();
    assert(link.y + link.height <= 800, "the title needs no scrolling");
    await act(page, (it) => it.seek(it.timeline.position - 8), "behind");
    encoder.kill("SIGKILL");
    await until(page, ({ state }) => state === "interrupted");
    assert.deepEqual(await changesIn(page, 15_000), []);

    const { position: stopped } = await timelineOf(page);
    publishAgain();
    await page.waitForFunction(
      (stopped) =>
        document.querySelector("swarmcast-player").player.timeline.position > stopped + 15,
      stopped,
    );
    await act(page, (it) => it.seek(it.timeline.position - 10), "behind", 5);
    assert((await timelineOf(page)).position < stopped + 2);
  });

  test("the replay of a match that is removed says so", async (t) => {
    const { stream, page } = await watchMatch(t);
    await stream("end", "cup");
    await until(page, ({ state }) => state === "ended");
    await page.reload();
    await playOn(page, "replay");
    await stream("remove", "cup");
    await eventually(() => page.evaluate(async () => !(await fetch("/cup/rewind/lease")).ok));
    await page.getByLabel("Watch from the start").click();
    await expectState(page, "ended", "The broadcaster has taken it down");
    const { length } = page.rewindRequests;
    assert.deepEqual([await changesIn(page, 8000), await timelineOf(page)], [[], undefined]);
    assert.equal(page.rewindRequests.length, length);
  });

  test("a page that could not ask for the replay at first gets it", async (t) => {
    const { stream, page } = await watchMatch(t);
    await stream("end", "cup");
    await until(page, ({ state }) => state === "ended");
    // A page that joins in the origin's last second learns of the replay from its video.
    await sleep(5000);
    await page.route("**/status", (it) => it.abort(), { times: 1 });
    await page.reload();
    await page.waitForFunction(
      () => document.querySelector("swarmcast-player").player?.timeline?.isOver,
    );
  });

  test("a pause while there is no picture holds, until the viewer goes live", async (t) => {
    const stage = new Stage(t);
    const origin = await stage.origin("--repackage");
    const page = await stage.visit(`${await stage.site()}/#${origin.link}`);
    await expectMotion(page);
    await origin.crash();
    await sleep(9000);
    await page.locator("video").evaluate((it) => it.pause());
    const { played } = await read(page);
    await origin.resume();
    assert.equal((await until(page, (it) => it.played > played + 40)).state, "paused");
    await page.locator("swarmcast-player").evaluate((it) => it.player.goLive());
    await expectMotion(page);
  });

  test("a fallback that comes to its end is not said to be paused", async (t) => {
    const stage = new Stage(t);
    const folder = scratchFolder(stage.network);
    const packaging = `-v error -i ${clipPath(120)} -t 2 -c copy ${folder}/live.m3u8`;
    await promisify(execFile)("ffmpeg", packaging.split(" "));
    const site = await stage.site(folder, here("../../node_modules/hls.js/dist"));
    const link = `swarmcast://${"ab".repeat(32)}@${(await stage.host()).ip}:7350`;
    const page = await stage.visit(`${site}/#${link}`);
    await page.locator("swarmcast-player").evaluate((it) => {
      it.setAttribute("hls-js", "hls.min.js");
      it.setAttribute("fallback", "live.m3u8");
    });
    await page.getByText("The broadcast has ended").waitFor();
  });

  test("what is missed across a restart of the origin counts as skipped", async (t) => {
    const stage = new Stage(t);
    const origin = await stage.origin();
    const page = await stage.visit(`${await stage.site()}/#${origin.link}`);
    await expectMotion(page);
    await origin.crash();
    await sleep(6000);
    const { skipped } = await read(page);
    await origin.resume();
    assert((await expectMotion(page)).skipped >= skipped + 30);
  });
});
