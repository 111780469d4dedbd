// A viewer's limit on upload holds for all of their players.

import assert from "node:assert/strict";
import { test } from "node:test";
import { open } from "./rig/browser.js";
import { Stage } from "./rig/stage.js";

test("upload that is turned off in one player is off in the page's others, and in other tabs", async (t) => {
  const stage = new Stage(t);
  const url = `${await stage.site()}/#${(await stage.origin("--cap", "20Mbit")).link}`;
  const profile = await stage.profile();
  const tabs = [await open(profile, url), await open(profile, url)];
  for (const tab of tabs) await tab.getByLabel("Upload limit").waitFor();
  await tabs[0].locator("swarmcast-player").evaluate((it) => it.after(it.cloneNode()));
  const allHave = (limit) =>
    [...document.querySelectorAll("swarmcast-player")].every((it) => it.player.maxUpload === limit);
  for (const [nth, [choice, limit]] of [
    ["Upload off", 0],
    ["Up to 0.5 Mbit/s", 500_000],
  ].entries()) {
    await tabs[nth].getByLabel("Upload limit").first().selectOption(choice);
    for (const tab of tabs) await tab.waitForFunction(allHave, limit);
  }
});

test("where nothing can be stored, upload stays off when the player restarts, and in a new one", async (t) => {
  const stage = new Stage(t);
  const url = `${await stage.site()}/#${(await stage.origin("--cap", "20Mbit")).link}`;
  const profile = await stage.profile();
  await profile.addInitScript(() => {
    Storage.prototype.setItem = () => {
      throw new DOMException("It is full, or forbidden", "QuotaExceededError");
    };
  });
  const page = await open(profile, url);
  await page.getByLabel("Upload limit").selectOption("Upload off");
  const limits = await page.locator("swarmcast-player").evaluate((element) => {
    const elements = [element, element.cloneNode()];
    element.parentNode.append(...elements);
    return elements.map((it) => it.player.maxUpload);
  });
  assert.deepEqual(limits, [0, 0]);
});
