// Rewinding across a takeover, on a server of many matches, and in Firefox.

import assert from "node:assert/strict";
import { readdirSync, statSync, writeFileSync } from "node:fs";
import { describe, test } from "node:test";
import { Origin, scratchFolder } from "./rig/broadcast.js";
import { BARCODE_BITS, FRAMES_PER_S, ageOf, clipPath, loadClip } from "./rig/clip.js";
import { serve } from "./rig/matches.js";
import { download, eventually } from "./rig/polling.js";
import { OPENERS } from "./rig/reporting.js";
import {
  act,
  expectFrom,
  expectUnbroken,
  paidBroadcast,
  playOn,
  visit,
  watchFrames,
} from "./rig/rewind.js";
import { Stage } from "./rig/stage.js";

// Encoding a clip would hold up a test that is already broadcasting.
[2000, 150].forEach((kbps) => clipPath(120, 2, kbps));

/** Runs in the page, since Firefox has no driver. */
async function useEverything() {
  const { act, playOn } = window;
  await playOn("live", 150);
  await window.when(() => document.querySelector("swarmcast-player").player.timeline);
  document.querySelector("swarmcast-player").player.media.pause();
  await new Promise((resolve) => setTimeout(resolve, 10_000));
  const resumed = await act((it) => it.play(), "behind", 75);
  const back = await act((it) => it.seek(it.timeline.position - 5), "behind");
  const start = await act((it) => it.seek(0), "behind");
  return { resumed, back, start, live: await act((it) => it.goLive(), "live") };
}

describe("rewinding", { concurrency: true }, () => {
  test("a newcomer watches from the start, though the origin that sent it has gone", async (t) => {
    const stage = new Stage(t);
    const second = await stage.host();
    const flags = ["--repackage", "--standby", `${second.ip}:7350`];
    const { origin, ticket } = await paidBroadcast(stage, { pastS: 600, flags });
    const role = ["--standby-for", `${origin.host.ip}:7350`, "--key", `${origin.data}/key`];
    const standby = await Origin.start(
      second,
      loadClip(120),
      [...origin.flags.slice(0, -2), ...role],
      origin.began,
    );
    await eventually(() => readdirSync(standby.data).includes("backfill"));
    const bytesIn = (folder) =>
      readdirSync(folder).reduce((sum, it) => sum + statSync(`${folder}/${it}`).size, 0);
    await eventually(() => Date.now() - origin.began > 12_000);
    const sent = bytesIn(`${origin.data}/log`);
    await eventually(
      () => bytesIn(`${standby.data}/log`) + bytesIn(`${standby.data}/backfill`) >= sent,
    );
    const lost = ((Date.now() - origin.began) / 1000) * FRAMES_PER_S;
    await origin.host.setCut(true);
    await origin.crash();
    await eventually(() => standby.process.log.some((it) => it.includes("now broadcasting")));

    const page = await visit(stage, `http://${second.ip}:7350/#ticket=${ticket()}`);
    await playOn(page, "live", 75);
    expectFrom(await act(page, (it) => it.seek(0), "behind"), 0);
    const date = origin.began / 1000 + lost / FRAMES_PER_S - 5;
    const { after } = await act(page, `(it) => it.seek(${date})`, "behind", 10 * FRAMES_PER_S);
    const frames = after.map((it) => it.frame);
    assert(
      frames[0] < lost - 2 * FRAMES_PER_S && frames.at(-1) > lost + 2 * FRAMES_PER_S,
      `${frames}`,
    );
    // What the first origin had yet to hand over is lost, and so is the rest of that group.
    assert(
      frames.every((it, nth) => nth === 0 || (it >= frames[nth - 1] && it - frames[nth - 1] < 100)),
      `${frames}`,
    );
    assert.equal(page.errors, undefined);
  });

  test("a match that has been ended is a replay until it is removed", async (t) => {
    const stage = new Stage(t);
    const host = await stage.host();
    const { stream, publish } = await serve(host, "--cap 30Mbit --rewind 3h", { isHttps: false });
    const derby = await stream("add", "derby", "--tickets", "--competition", "league");
    const ticket = /ticket=([\w.-]+)/.exec(
      (await stream("ticket", "--competition", "league")).page,
    )[1];
    const address = `http://${host.ip}:7350/derby/`;
    publish(derby);
    const early = await visit(stage, `${address}#ticket=${ticket}`);
    await playOn(early, "live", 10 * FRAMES_PER_S);
    const { after } = await act(early, (it) => it.seek(0), "behind");
    await stream("end", "derby");
    expectUnbroken([...after, ...(await playOn(early, "replay"))]);

    await eventually(async () => `${await download(host, `${address}status`)}`.includes('"over"'));
    await early.getByText("Watch the replay").waitFor();
    await early.reload();
    expectFrom({ after: await playOn(early, "replay", 4 * FRAMES_PER_S) }, after[0].frame);
    const object = early.rewindRequests.findLast((it) => it.endsWith(".bin"));
    assert((await download(host, object)).length > 0);
    await stream("remove", "derby");
    await eventually(async () => (await download(host, object)).length === 0);
    assert.equal(early.errors, undefined);
  });

  test("Firefox pauses, seeks and returns to live, in a stream that is carried as MPEG-TS", async (t) => {
    const stage = new Stage(t);
    const { origin, ticket } = await paidBroadcast(stage, { pastS: 600 });
    const folder = scratchFolder(stage.network);
    writeFileSync(
      `${folder}/index.html`,
      `<!doctype html><script src="swarmcast.js"></script>
      <swarmcast-player link="${origin.link}" ticket="${ticket()}" muted></swarmcast-player>
      <script>(${watchFrames})(${BARCODE_BITS});
      (${useEverything})().catch(String).then((it) => console.log("seen", btoa(JSON.stringify(it))));</script>`,
    );
    let seen;
    OPENERS.Firefox(await stage.host({ filters: true }), await stage.site(folder), (line) => {
      const [, text] = /"seen" "([\w+/=]+)"/.exec(line) ?? [];
      if (text) seen = JSON.parse(Buffer.from(text, "base64"));
    });
    const { resumed, back, start, live } = await eventually(() => seen);
    assert(resumed, seen);
    expectFrom(resumed, resumed.before - 5);
    assert(resumed.after[0].frame <= resumed.before + 1, "nothing is lost");
    expectFrom(back, back.before - 5 * FRAMES_PER_S);
    expectFrom(start, 0);
    assert(live.after.every((it) => ageOf(it, origin.began) < 8));
  });
});
