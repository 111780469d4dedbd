// A viewer's limit on upload holds for all of their players.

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
