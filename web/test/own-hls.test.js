// The origin's own page, when the origin serves HLS too.

import assert from "node:assert/strict";
import { test } from "node:test";
import { DIST } from "./rig/broadcast.js";
import { open, until } from "./rig/browser.js";
import { Stage, expectMotion } from "./rig/stage.js";

/** Stands for a browser that has found a television. `tell` says how the connection to it stands. */
function findTelevision() {
  const remote = Object.assign(new EventTarget(), { state: "disconnected" });
  window.tell = (event) => {
    remote.state = `${event}ed`;
    remote.dispatchEvent(new Event(event));
  };
  remote.watchAvailability = async (report) => report(true);
  remote.cancelWatchAvailability = async () => {};
  remote.prompt = async () => window.tell("connect");
  Object.defineProperty(HTMLMediaElement.prototype, "remote", { get: () => remote });
}

test("a paid stream's page casts the origin's HLS, and falls back on it", async (t) => {
  const stage = new Stage(t);
  const origin = await stage.origin(
    "--cap",
    "60Mbit",
    "--hls",
    "--require-tickets",
    "--page",
    DIST,
  );
  const url = `http://${origin.host.ip}:7350/#${/ticket=\S+/.exec(origin.run("ticket"))}`;
  const [profile, asked] = [await stage.profile(), []];
  profile.on("request", (it) => it.url().includes("/hls/") && asked.push(it.url()));
  await profile.addInitScript(findTelevision);
  const page = await open(profile, url);
  await expectMotion(page);
  assert.deepEqual(asked, [], "nothing is fetched until the button is pressed");

  await page.getByLabel("Play on a television").click();
  await until(page, ({ state }) => state === "paused");
  const given = await page.locator(".cast + video").getAttribute("src");
  assert.equal(given, url.replace("#", "hls/master.m3u8?"));
  await page.evaluate(() => window.tell("disconnect"));
  await until(page, ({ state }) => state === "live");
  await page.close();

  await profile.addInitScript("delete window.WebAssembly");
  const old = await open(profile, url);
  await until(old, ({ state }) => state === "no-core");
  assert.equal(await old.locator("video.fallback").count(), 0, "nothing unverified plays unasked");
  if (await old.evaluate(() => new Audio().canPlayType("application/x-mpegurl")))
    await old.getByRole("button", { name: "Watch an unverified copy" }).click();
  await old.waitForFunction(() => {
    const root = document.querySelector("swarmcast-player")?.shadowRoot;
    const video = root?.querySelector("video.fallback");
    const frames = video?.getVideoPlaybackQuality().totalVideoFrames;
    return video?.canPlayType("application/x-mpegurl") === "" || frames > 100;
  });
});
