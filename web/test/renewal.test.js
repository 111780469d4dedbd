// What belongs to the viewer outlasts each of the element's players.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { open, until } from "./rig/browser.js";
import { FRAMES_PER_S, loadClip } from "./rig/clip.js";
import { serve } from "./rig/matches.js";
import { here } from "./rig/network.js";
import { act, paidBroadcast, playOn, visit } from "./rig/rewind.js";
import { Stage } from "./rig/stage.js";

const frames = loadClip(120, 4, 150);
const set = (page, name, value) =>
  page.locator("swarmcast-player").evaluate((it, pair) => it.setAttribute(...pair), [name, value]);
const ask = (page, question) =>
  page.evaluate(`(${question})(document.querySelector("swarmcast-player").player)`);

describe("the element", { concurrency: true }, () => {
  test("a new ticket repeats nothing, and keeps the language and the place", async (t) => {
    const stage = new Stage(t);
    const { origin, ticket, address } = await paidBroadcast(stage, {
      frames,
      flags: ["--repackage"],
    });
    const page = await visit(stage, address());
    await playOn(page, "live");
    await ask(page, (it) => (it.isTheFirst = true));
    for (let nth = 0; nth < 3; nth++) {
      await page.evaluate("when(() => Math.abs((shown.at(-1).frame % 100) - 30) < 10)");
      await set(page, "ticket", ticket());
      await playOn(page, "live", 3 * FRAMES_PER_S);
    }
    assert(await ask(page, (it) => it.isTheFirst), "it has joined again as a newcomer");
    // An element that is moved gets a new player.
    for (let nth = 0; nth < 3; nth++) {
      await page.evaluate("when(() => Math.abs((shown.at(-1).frame % 100) - 30) < 10)");
      await page.locator("swarmcast-player").evaluate((it) => it.parentNode.append(it));
      await playOn(page, "live", 3 * FRAMES_PER_S);
    }
    const shown = await page.evaluate("shown.map((it) => it.frame)");
    const repeats = shown.filter((frame, nth) => frame < shown[nth - 1]);
    assert.deepEqual(repeats, []);

    await act(page, (it) => it.seek(it.timeline.start), "behind");
    await ask(page, (it) => (it.audioTrack = 1));
    await set(page, "ticket", /ticket=([\w.-]+)/.exec(origin.run("ticket", "--valid", "10s"))[1]);
    await until(page, ({ state }) => state === "ticket-expired");
    const last = await page.evaluate("shown.at(-1).frame");
    await set(page, "ticket", ticket());
    const [{ frame }] = await playOn(page, "behind");
    assert(Math.abs(frame - last) < 2 * FRAMES_PER_S, `from frame ${last} to ${frame}`);
    assert.equal(await ask(page, (it) => it.audioTrack), 1);
  });

  test("a new ticket keeps a pause whatever the state, and a script's limits", async (t) => {
    const stage = new Stage(t);
    const { ticket, address } = await paidBroadcast(stage, { frames });
    const page = await visit(stage, address());
    await playOn(page, "live");
    await ask(page, (it) => Object.assign(it, { maxUpload: 0, maxBitrate: 9e6 }).media.pause());
    await until(page, ({ state }) => state === "paused");
    await ask(page, (it) => void Object.defineProperty(it, "state", { value: "ticket-expired" }));
    await set(page, "ticket", ticket());
    const kept = await ask(page, (it) => [it.media.autoplay, it.maxUpload, it.maxBitrate]);
    assert.deepEqual(kept, [false, 0, 9e6]);
  });

  test("a new ticket does not restart a replay", async (t) => {
    const stage = new Stage(t);
    const { origin, ticket, address } = await paidBroadcast(stage, { frames, pastS: 60 });
    const page = await visit(stage, address());
    await act(page, () => {}, "live");
    origin.process.stdin.end();
    await until(page, ({ state }) => state === "ended");
    await act(page, (it) => it.seek(it.timeline.start), "replay");
    await ask(page, (it) => (it.isTheFirst = true));
    await set(page, "ticket", ticket());
    await playOn(page, "replay");
    assert(await ask(page, (it) => it.isTheFirst));

    await set(page, "ticket", ticket().slice(0, -10));
    const { state } = await until(page, ({ state }) => /^(ticket-|bad-link)/.test(state));
    assert.notEqual(state, "ticket-missing");
  });

  test("a replay from memory stops once its ticket is refused", async (t) => {
    const stage = new Stage(t);
    const { origin, address } = await paidBroadcast(stage, { frames });
    const page = await visit(stage, address());
    await act(page, () => {}, "live");
    await page.evaluate(`when(() => shown.at(-1).frame - shown[0].frame >= ${30 * FRAMES_PER_S})`);
    const first = await page.evaluate("shown[0].frame");
    origin.process.stdin.end();
    await until(page, ({ state }) => state === "ended");
    await act(page, (it) => it.seek(it.timeline.end - 25), "replay");
    const from = await page.evaluate("shown.at(-1).frame");
    assert(from > first, "the page has that video");
    const refuse = (it) => it.fulfill({ status: 403, json: { ticket: "expired" } });
    await page.route(/rewind\/lease/, refuse);
    await until(page, ({ state }) => state === "ticket-expired");
    const played = (await page.evaluate("shown.at(-1).frame")) - from;
    assert(played < 12 * FRAMES_PER_S, `${played} frames`);
  });

  test("the fallback takes a new ticket in the folder that holds its place", async (t) => {
    const stage = new Stage(t);
    const { origin, ticket } = await paidBroadcast(stage, { flags: ["--hls"] });
    const site = await stage.site(here("../../node_modules/hls.js/dist"));
    const profile = await stage.profile();
    await profile.addInitScript("delete window.WebAssembly");
    const [first, second] = [ticket(), ticket()];
    const page = await open(profile, `${site}/#${origin.link}`);
    const folderWith = async (ticket) => {
      const end = `.${ticket}/`;
      const response = await page.waitForResponse((it) => it.ok() && it.url().includes(end));
      return response.url().split(end)[0];
    };
    await set(page, "ticket", first);
    await set(page, "hls-js", "/hls.min.js");
    await set(page, "fallback", "ask");
    await page.getByRole("button", { name: "Watch an unverified copy" }).click();
    await page.waitForFunction(() => document.querySelector("swarmcast-player").showsFallback);
    const before = await folderWith(first);
    const [after] = await Promise.all([folderWith(second), set(page, "ticket", second)]);
    assert.equal(after, before);
  });

  test("a frame that is hidden is not put up at a change of source", async (t) => {
    const stage = new Stage(t);
    const page = await visit(stage, (await paidBroadcast(stage, { frames })).address());
    await act(page, () => {}, "live", 4 * FRAMES_PER_S);
    const isPutUp = await page.locator("swarmcast-player").evaluate(async (it) => {
      it.shadowRoot.querySelector("video").animate({ opacity: 0 }, { fill: "forwards" });
      it.player.seek(0);
      await new Promise((resolve) => it.player.on("reset", resolve));
      return !it.shadowRoot.querySelector("canvas").hidden;
    });
    assert(!isPutUp);
  });

  test("a refusal of peers goes from page to page, and can be made a second time", async (t) => {
    const stage = new Stage(t);
    const { stream } = await serve(await stage.host(), "--cap 20Mbit");
    const page = await stage.visit(`${(await stream("add", "cup")).page}?peers=none`);
    await page.getByRole("link", { name: "All matches" }).click();
    await page.getByRole("link", { name: "cup" }).click();
    await until(page, ({ state }) => state);
    assert.equal(await ask(page, (it) => it.peers), "none");
    await ask(page, (it) => (it.peers = "share"));
    await set(page, "peers", "none");
    assert.equal(await ask(page, (it) => it.peers), "none");
  });

  test("with its server down, a paid link with no ticket gets no fallback", async (t) => {
    const stage = new Stage(t);
    const link = `swarmcast://${"ab".repeat(32)}@${(await stage.host()).ip}:7350?paid`;
    const [page, asked] = [await stage.visit(`${await stage.site()}/#${link}`), []];
    page.on("request", (it) => /m3u8|hls\.min/.test(it.url()) && asked.push(it.url()));
    await set(page, "hls-js", "/hls.min.js");
    await set(page, "fallback", "/live.m3u8");
    const { state } = await until(page, (it) => it.state && it.state !== "connecting");
    await sleep(1000);
    assert.deepEqual([state, asked], ["ticket-missing", []]);
  });
});
