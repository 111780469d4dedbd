// The player's controls, by keyboard and as a screen reader meets them.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { DIST, Origin } from "./rig/broadcast.js";
import { read, until } from "./rig/browser.js";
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

test("the controls suit a mouse and a phone held sideways, and remember the volume", async (t) => {
  const stage = new Stage(t);
  const origin = await stage.origin("--page", DIST);
  const address = `http://${origin.host.ip}:7350/`;
  const page = await stage.visit(address);
  await page.setViewportSize({ width: 1000, height: 700 });
  await expectMotion(page);
  await page.getByText("Other viewers can see your IP address").waitFor();
  const [video, picture] = [page.locator("video").first(), page.locator(".stage")];
  const isPaused = () => video.evaluate((it) => it.paused);

  // Nothing has the focus yet, and the second press comes before the first has been shown.
  await page.keyboard.press("Space");
  assert(await isPaused());
  await page.keyboard.press("k");
  assert(!(await isPaused()));
  await expectMotion(page);
  for (const expected of [true, false]) {
    await picture.click({ position: { x: 300, y: 80 } });
    assert.equal(await isPaused(), expected);
    await until(page, ({ state }) => state === (expected ? "paused" : "live"));
  }

  await page.getByLabel("Volume").fill("0.25");
  await page.reload();
  await expectMotion(page);
  assert.equal(await video.evaluate((it) => it.volume), 0.25);
  assert.equal(await page.getByLabel("Volume").inputValue(), "0.25");

  await page.setViewportSize({ width: 844, height: 390 });
  const menu = await page.getByLabel("Upload limit").boundingBox();
  assert(menu.y + menu.height <= 390);
  await page.screenshot({ path: here("../../../reports/browser/live-sideways.png") });
  await page.getByLabel("Full screen").click();
  await page.getByLabel("Exit full screen").waitFor();
  const bar = await page.locator(".bar").elementHandle();
  const fadesTo = (opacity) =>
    page.waitForFunction(([it, to]) => getComputedStyle(it).opacity === to, [bar, opacity]);
  await fadesTo("0");
  assert.equal((await picture.boundingBox()).height, await page.evaluate(() => innerHeight));
  await page.mouse.move(100, 100);
  await fadesTo("1");

  assert.equal((await page.goto(`${address}matc`)).status(), 404);
  await page.getByText("copy the whole link again").waitFor();
});
