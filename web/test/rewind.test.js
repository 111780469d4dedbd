// Pausing, seeking and the replay, on a paid stream. rewind-times.js measures how long each takes.

import assert from "node:assert/strict";
import { readFileSync, readdirSync, writeFileSync } from "node:fs";
import { describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { read } from "./rig/browser.js";
import { FRAMES_PER_S, ageOf, clipPath } from "./rig/clip.js";
import { download, eventually } from "./rig/polling.js";
import { act, expectFrom, paidBroadcast, playOn, timelineOf, visit } from "./rig/rewind.js";
import { Stage, expectState } from "./rig/stage.js";

const expectLive = (frames, origin) => {
  const ages = frames.map((it) => ageOf(it, origin.began));
  assert(Math.max(...ages) < 8, `${ages}`);
};

/** Does something to the page, and gives the frames that follow in a `state`. */
async function use(page, action, state) {
  await page.evaluate(() => {
    const element = document.querySelector("swarmcast-player");
    window.sought = new Promise((resolve) =>
      element.player.on(
        "statechange",
        ({ state }) => state === "seeking" && resolve(window.shown.length),
      ),
    );
  });
  await action();
  return page.evaluate(async (state) => {
    const nth = await window.sought;
    const after = (await window.playOn(state, 25, nth)).filter((it) => it.state === state);
    return { before: window.shown[nth - 1]?.frame, after };
  }, state);
}

// Encoding a clip would hold up a test that is already broadcasting.
[2000, 150].forEach((kbps) => clipPath(120, 2, kbps));

describe("rewinding", { concurrency: true }, () => {
  test("a pause of 20 s loses nothing, and 30 s back costs no server anything", async (t) => {
    const stage = new Stage(t);
    const { origin, address } = await paidBroadcast(stage, { flags: ["--repackage"] });
    const page = await visit(stage, address());
    const button = (name) => page.getByRole("button", { name, exact: true });
    await playOn(page, "live", 10 * FRAMES_PER_S);
    await expectState(page, "live", "Live");

    await button("Pause").click();
    await sleep(20_000);
    await expectState(page, "paused", "It will go on from here");
    const resumed = await act(page, (player) => player.play(), "behind", 4 * FRAMES_PER_S);
    assert(resumed.after[0].frame <= resumed.before + 1, "nothing is lost");
    expectFrom(resumed, resumed.before - 5);
    const { end, position, isLive } = await timelineOf(page);
    assert(!isLive && end - position > 19);
    await expectState(page, "behind", /^−0:[2-5]\d$/);

    expectLive((await use(page, () => button("Go live").click(), "live")).after, origin);
    const back = await act(page, (player) => player.seek(player.timeline.position - 30), "behind");
    expectFrom(back, back.before - 30 * FRAMES_PER_S);
    const forward = await use(page, () => button("Forward 10 seconds").click(), "behind");
    expectFrom(forward, forward.before + 10 * FRAMES_PER_S);
    const byKey = await use(page, () => page.keyboard.press("ArrowLeft"), "behind");
    expectFrom(byKey, byKey.before - 10 * FRAMES_PER_S);

    await button("Pause").click();
    const [paused, sought] = await page.evaluate(async () => {
      const { player } = document.querySelector("swarmcast-player");
      await window.when(() => player.state === "paused");
      const before = window.readFrame();
      player.seek(player.timeline.position + 5);
      await window.when(() => player.state === "seeking");
      await window.when(() => player.state === "paused");
      return [before, window.readFrame()];
    });
    expectFrom({ after: [{ frame: sought }] }, paused + 5 * FRAMES_PER_S);
    expectLive((await use(page, () => page.keyboard.press("End"), "live")).after, origin);
    if ((await read(page)).skipped === 0) assert.deepEqual(page.rewindRequests, []);
    assert.equal(page.errors, undefined);
  });

  test("a two-hour log plays through the edge, never damaged, and as a replay after the end", async (t) => {
    const stage = new Stage(t);
    const { origin, nginx, address } = await paidBroadcast(stage, { pastS: 7200 });
    const url = address();
    const page = await visit(stage, url);
    await playOn(page, "live");

    expectFrom(await use(page, () => page.getByLabel("Watch from the start").click(), "behind"), 0);
    await page
      .getByText(/^−(2:0\d|1:59):\d\d$/)
      .first()
      .waitFor();
    await eventually(() =>
      nginx.log().some((it) => it.path.includes("/rewind/") && it.status === 200),
    );
    assert(page.rewindRequests.every((it) => !it.includes(url.split(".").at(-1))));
    expectLive((await act(page, (player) => player.goLive(), "live")).after, origin);

    // The edge answers with a flipped bit, or with other video that the origin has signed.
    const segment = `${origin.data}/log/${readdirSync(`${origin.data}/log`).sort()[0]}`;
    const log = readFileSync(segment);
    await act(page, (it) => it.seek(it.timeline.start + 81), "behind");
    const fetchTrue = (address) => download(nginx.host, address);
    const signed = await fetchTrue(page.rewindRequests.findLast((it) => it.endsWith(".bin")));
    const seekIn = () => act(page, (it) => it.seek(it.timeline.start + 41), "behind");
    const flip = (bytes) => bytes.map((it, at) => (at === bytes.length >> 1 ? it ^ 1 : it));
    for (const forge of [flip, () => signed]) {
      let forged = 0;
      const headers = { "Access-Control-Allow-Origin": "*" };
      await page.route(`http://${nginx.host.ip}:8080/rewind/**`, async (route) => {
        forged += 1;
        const body = forge(await fetchTrue(route.request().url()));
        await route.fulfill({ headers, body });
      });
      const { length } = await page.evaluate(() => window.shown);
      const { after } = await seekIn();
      await playOn(page, "behind", 3 * FRAMES_PER_S);
      const all = await page.evaluate((nth) => window.shown.slice(nth), length);
      expectFrom({ after: all.filter((it) => it.at >= after[0].at) }, 41 * FRAMES_PER_S);
      assert(forged > 0);
      await page.unrouteAll({ behavior: "wait" });
    }

    // The disk loses a byte after about 20 s. Only the rest of that group is left out.
    let offset = 0;
    for (let nth = 0; nth < 73; nth++) offset += 20 + log.readUInt32LE(offset + 4);
    log[offset - 1] ^= 1;
    writeFileSync(segment, log, { flag: "r+" });
    await nginx.kill();
    const { after } = await act(
      page,
      (it) => it.seek(it.timeline.start + 18),
      "behind",
      6 * FRAMES_PER_S,
    );
    const jumps = after.filter(({ frame }, nth) => Math.abs(frame - after[nth - 1]?.frame) > 10);
    assert(jumps.length === 1 && jumps[0].frame % (2 * FRAMES_PER_S) < 5, JSON.stringify(jumps));
    await nginx.resume();

    await act(page, (player) => player.goLive(), "live");
    origin.end();
    await expectState(page, "ended", "Watch the replay");
    const again = await use(page, () => page.getByText("Watch the replay").click(), "replay");
    expectFrom(again, 0);
    await eventually(() => origin.process.log.some((line) => line.includes("plays the replay")));
    const late = await visit(stage, address());
    expectFrom({ after: await playOn(late, "replay") }, 0);
    await expectState(late, "replay", / \/ 2:0\d:\d\d$/);
    await act(late, (player) => player.seek(player.timeline.end - 3), "replay");
    await late.getByText("Watch the replay").waitFor();
    await late.goto(`http://${origin.host.ip}:7350/`);
    await expectState(late, "ticket-missing", "needs a ticket");
    assert.deepEqual([page.errors, late.errors], [undefined, undefined]);
  });
});
