// The dashboard's figures, against what real browsers did.

import assert from "node:assert/strict";
import { PassThrough } from "node:stream";
import { test } from "node:test";
import { Origin } from "./rig/broadcast.js";
import { open, read, until } from "./rig/browser.js";
import { loadClip, playClip } from "./rig/clip.js";
import { download, eventually } from "./rig/polling.js";
import { Stage, expectMotion, expectState } from "./rig/stage.js";

const readings = async ({ host }) =>
  JSON.parse(`${await download(host, "http://127.0.0.1:7390/readings?after_ms=0")}` || "[]");

/** Waits for a reading that passes `test`. */
const reading = (origin, test) =>
  eventually(async () => (await readings(origin)).at(-1) ?? {}, test);

test("viewers who reload, go elsewhere or close the tab are no failed starts", async (t) => {
  const stage = new Stage(t);
  const [origin, profile] = [await stage.origin("--cap", "40Mbit"), await stage.profile()];
  const url = `${await stage.site()}/#${origin.link}`;
  const page = await open(profile, url);
  const dispatch = (name) =>
    page.evaluate((it) => dispatchEvent(new PageTransitionEvent(it, { persisted: true })), name);
  const departures = [
    () => page.reload(),
    () => page.goto("about:blank").then(() => page.goBack()),
    // What a page sees if the browser keeps it for the Back button.
    () => dispatch("pagehide"),
  ];
  for (const [nth, leave] of departures.entries()) {
    await expectMotion(page);
    await reading(origin, (it) => it.sampled_starts > nth);
    await leave();
  }
  const left = await reading(origin, (it) => it.sampled_viewers === 0);
  assert.deepEqual([left.sampled_starts, left.failed_start_ratio], [departures.length, 0]);

  await dispatch("pageshow");
  await expectMotion(page);
  await page.close();
  // This one has gone before its next report is due.
  const glance = await open(profile, url);
  await until(glance, ({ sightings }) => sightings?.length > 0);
  await glance.close();
  assert.equal((await reading(origin, (it) => it.sampled_viewers === 0)).failed_start_ratio, 0);
});

test("a viewer who waits in vain and then leaves is a failed start", async (t) => {
  const stage = new Stage(t);
  const [origin, profile] = [await stage.origin(), await stage.profile({ blocks_udp: true })];
  await profile.route("**/edge/**", (request) => request.abort());
  const page = await open(profile, `${await stage.site()}/#${origin.link}`);
  await reading(origin, (it) => it.sampled_viewers === 1);
  await page.waitForTimeout(10_000);
  assert.deepEqual((await read(page)).sightings, []);
  await page.close();
  const left = await reading(origin, (it) => it.sampled_viewers === 0);
  assert.deepEqual([left.sampled_starts, left.failed_start_ratio], [1, 1]);
});

test("a pause and a stopped encoder are shown as what they are", async (t) => {
  const stage = new Stage(t);
  const origin = await Origin.start(await stage.host(), undefined, ["--cap", "20Mbit"]);
  const encoder = new PassThrough();
  encoder.pipe(origin.process.stdin, { end: false });
  t.after(() => encoder.end());
  playClip(loadClip(120), encoder, Date.now());
  const [url, profile] = [`${await stage.site()}/#${origin.link}`, await stage.profile()];
  const page = await open(profile, url);
  await expectMotion(page);
  await reading(origin, (it) => it.playing_ratio === 1 && it.offload_ratio !== null);

  await page.getByLabel("Pause").click();
  const paused = await reading(origin, (it) => it.screens.states.paused === 1 && !it.frozen_ratio);
  assert.deepEqual([paused.picture_age_p95_seconds, paused.playing_ratio], [null, null]);
  await page.getByRole("status").getByLabel("Play").click();
  await reading(origin, (it) => it.playing_ratio === 1);

  encoder.end();
  await until(page, ({ state }) => state === "waiting");
  const frozen = await reading(origin, (it) => it.screens.states.no_data === 1);
  assert.deepEqual([frozen.viewers, frozen.offload_ratio], [1, null]);
  await until(page, ({ delay }) => delay > 8);
  await expectState(await open(profile, url), "interrupted", "interrupted or over");
});

test("every panel of the dashboard shows numbers, with a viewer and without", async (t) => {
  const stage = new Stage(t);
  const token = "0123456789abcdef";
  const edge = ["--edge", `http://${(await stage.host()).ip}:8080`, "--edge-budget", "100Mbit"];
  const flags = ["--dashboard", "0.0.0.0:7390", "--dashboard-token", token, ...edge];
  const origin = await stage.origin("--cap", "20Mbit", ...flags);
  const [dashboard, errors] = [await (await stage.profile()).newPage(), []];
  dashboard.on("pageerror", (error) => errors.push(error.message));
  dashboard.on("console", (it) => it.type() === "error" && errors.push(it.text()));
  await dashboard.goto(`http://${origin.host.ip}:7390/#token=${token}`);
  const check = async (viewers) => {
    await dashboard.locator("#audience strong", { hasText: `${viewers}` }).waitFor();
    for (const id of ["sources", "edge", "bill"]) await dashboard.locator(`#${id} svg`).hover();
    assert.doesNotMatch(await dashboard.locator("body").innerHTML(), /NaN|undefined|Infinity/);
    const headlines = await dashboard.locator("#panels .headline strong").allInnerTexts();
    assert.deepEqual([headlines.filter((it) => !it), errors], [[], []]);
    await dashboard.locator("h1").hover();
  };
  await check(0);
  await expectMotion(await stage.visit(`${await stage.site()}/#${origin.link}`));
  await check(1);
});
