// The player's controls, by keyboard and as a screen reader meets them.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Origin } from "./rig/broadcast.js";
import { read } from "./rig/browser.js";
import { ageOf, loadClip, playClip } from "./rig/clip.js";
import { here } from "./rig/network.js";
import { Stage, expectMotion, expectState } from "./rig/stage.js";

const AXE = readFileSync(here("../../node_modules/axe-core/axe.min.js"), "utf8");

/** The page passes every rule of axe, and its live region says `words`. */
async function expectAccessible(page, words) {
  await page.getByRole("status").getByText(words).waitFor();
  await page.evaluate(AXE);
  const { violations, passes } = await page.evaluate(() => axe.run());
  assert.deepEqual(
    violations.map(({ id, nodes }) => `${id}: ${nodes.map((it) => it.html)}`),
    [],
  );
  assert(
    passes.some(({ id }) => id === "button-name"),
    "axe did not see the controls",
  );
}

const focused = (page) =>
  page.evaluate(() => {
    const control = document.activeElement.shadowRoot?.activeElement;
    return control && (control.ariaLabel ?? control.textContent);
  });

test("a viewer with only a keyboard waits for the start, pauses, and rejoins live", async (t) => {
  const stage = new Stage(t);
  const origin = await Origin.start(await stage.host());
  const page = await stage.visit(`${await stage.site()}/#${origin.link}`);
  // A narrow player has no volume slider.
  await page.setViewportSize({ width: 1000, height: 700 });
  await expectState(page, "not-started", "The broadcast isn’t on air");
  await expectAccessible(page, "isn’t on air");
  const began = Date.now();
  playClip(loadClip(120), origin.process.stdin, began);
  await expectMotion(page);
  await expectAccessible(page, "Playing");

  const stops = [];
  while (stops.at(-1) !== "Full screen" && stops.length < 10) {
    await page.keyboard.press("Tab");
    stops.push(await focused(page));
  }
  assert.deepEqual(
    stops.filter((it) => it !== "Turn on sound"),
    ["Pause", "Mute", "Volume", "Upload limit", "Full screen"],
  );
  const { muted } = await read(page);
  await page.keyboard.press("m");
  assert.equal((await read(page)).muted, !muted);

  await page.keyboard.press("k");
  await expectState(page, "paused", "you’ll rejoin it live");
  await expectAccessible(page, "Paused");
  const { sightings } = await read(page);
  // Longer than any picture may be behind.
  await sleep(9000);
  assert.deepEqual((await read(page)).sightings, sightings);

  await page.getByRole("status").getByLabel("Play").press("Enter");
  const seen = await expectMotion(page);
  assert(seen.sightings.slice(sightings.length).every((it) => ageOf(it, began) < 8));
  assert.equal(await focused(page), "Pause");
  await page.keyboard.press("Space");
  await expectState(page, "paused", "Paused");

  origin.end();
  await expectState(page, "ended", "The broadcast has ended");
  await expectAccessible(page, "has ended");
});
