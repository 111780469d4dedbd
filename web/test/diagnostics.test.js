// A page records what its core decides, and a person can save it.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { Diagnostics } from "../src/diagnostics.js";
import { open, until } from "./rig/browser.js";
import { Stage, expectMotion } from "./rig/stage.js";

const entriesOf = (page) =>
  page.locator("swarmcast-player").evaluate((it) => it.player.exportDiagnostics().entries);

test("a long record keeps its beginning and its end, and counts the rest", () => {
  const record = new Diagnostics("debug");
  for (let time = 0; time < 6000; time++) record.add("fetching", "", time);
  const { entries, omitted } = record.export();
  const times = [0, 999, 1000, -1].map((index) => entries.at(index).time);
  assert.deepEqual([omitted, entries.length, times], [1000, 5000, [0, 999, 2000, 5999]]);
  assert.throws(() => (record.level = "loud"), RangeError);
});

test("a viewer saves the story of its join, and another starts recording on air", async (t) => {
  const stage = new Stage(t);
  const [origin, site] = [await stage.origin("--cap", "20Mbit"), await stage.site()];
  const quiet = await stage.visit(`${site}#${origin.link}`);
  await expectMotion(quiet);
  assert.deepEqual(await entriesOf(quiet), []);
  assert(await quiet.getByLabel("Save diagnostics").isHidden());
  await quiet.locator("swarmcast-player").evaluate((element) => {
    [window.told, window.before] = [[], element.player];
    element.player.on("diagnostic", (entry) => told.push(entry));
    element.setAttribute("diagnostics", "");
  });

  const began = Date.now();
  const profile = await stage.profile();
  // A quick start would put the picture before the join.
  await profile.route("**/edge/**", (route) => route.abort());
  const page = await open(profile, `${site}?diagnostics#${origin.link}`);
  await until(page, ({ state, join }) => state === "live" && join?.length === 5);
  const [download] = await Promise.all([
    page.waitForEvent("download"),
    page.getByLabel("Save diagnostics").click(),
  ]);
  const text = readFileSync(await download.path(), "utf8");
  const { entries, stats, time } = JSON.parse(text);
  const story = entries.map(({ event, detail }) => `${event} ${detail}`).join("\n");
  assert.match(story, /join_state_changed .*Admitted[^]*join_state_changed .*Playing/);
  assert.match(story, /parent_connecting .*is_origin: true[^]*player_state_changed live/);
  assert.match(story, /player_state_changed connecting[^]*player_state_changed live/);
  assert(entries.every((entry) => began <= entry.time && entry.time <= time));
  assert(stats.played > 0);
  assert(!text.includes(/\/\/(\w+)@/.exec(origin.link)[1]), "the link is left out");

  await origin.crash();
  await quiet.waitForFunction(() => told.some(({ event }) => event === "parent_dropped"));
  assert(await quiet.locator("swarmcast-player").evaluate((it) => it.player === before));
  assert((await entriesOf(quiet)).some(({ event }) => event === "parent_dropped"));
  assert.deepEqual([page.errors, quiet.errors], [undefined, undefined]);
});
