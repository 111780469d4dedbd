// A site's own HLS stream, for viewers whom the swarm cannot serve.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { test } from "node:test";
import { Origin, scratchFolder } from "./rig/broadcast.js";
import { open, read, until } from "./rig/browser.js";
import { clipPath, loadClip, playClip } from "./rig/clip.js";
import { here } from "./rig/network.js";
import { Stage, expectMotion } from "./rig/stage.js";

/** A site with a live HLS stream that ffmpeg makes, and a page for each set of `attributes`. */
async function siteWithHls(stage, link, pages) {
  const folder = scratchFolder(stage.network);
  const output = `-c copy -f hls -hls_time 2 -hls_flags temp_file+delete_segments ${folder}/live.m3u8`;
  stage.network.spawn(
    "ffmpeg",
    `-v error -re -stream_loop -1 -i ${clipPath(120)} ${output}`.split(" "),
  );
  for (const [name, attributes] of Object.entries(pages)) {
    writeFileSync(
      `${folder}/${name}.html`,
      `<meta charset="utf-8"><script src="swarmcast.js"></script>
       <swarmcast-player link="${link}" fallback="live.m3u8" ${attributes}></swarmcast-player>`,
    );
  }
  return stage.site(folder, here("../../node_modules/hls.js/dist"));
}

const showsFallback = (page) => page.locator("swarmcast-player").evaluate((it) => it.showsFallback);

/** Waits until the fallback is uncovered, and has put two seconds of pictures on the screen. */
async function expectFallback(page) {
  // After an error the player tries again in a new element, so each look finds the current one.
  await page.waitForFunction(() => {
    const root = document.querySelector("swarmcast-player")?.shadowRoot;
    const video = root?.querySelector("video.fallback[data-shown]");
    if (video && video.frames === undefined) {
      const count = (frames) => {
        video.frames = frames;
        video.requestVideoFrameCallback(() => count(frames + 1));
      };
      count(0);
    }
    return video?.frames >= 50;
  });
  await page.getByRole("status").getByText("Playing").waitFor();
  assert(await showsFallback(page));
}

test("a queued viewer watches the site's HLS, and moves to the swarm when it has room", async (t) => {
  const stage = new Stage(t);
  const origin = await stage.origin("--cap", "4Mbit");
  const site = await siteWithHls(stage, origin.link, { index: 'hls-js="hls.min.js"' });
  const profile = await stage.profile();
  await profile.addInitScript(() => localStorage.setItem("swarmcast-upload", "0"));
  const first = await open(profile, `${site}/`);
  await expectMotion(first);
  assert(!(await showsFallback(first)));

  const second = await open(profile, `${site}/`);
  await expectFallback(second);
  assert(await second.evaluate(() => "Hls" in window));
  assert.match((await read(second)).state, /queued|full/);
  await second.getByLabel("Pause").click();
  await second.getByRole("status").getByText("Paused").waitFor();
  assert(await second.locator("video.fallback").evaluate((it) => it.paused));
  await second.getByRole("status").getByLabel("Play").click();

  await first.close();
  await expectMotion(second);
  await until(second, ({ state }) => state === "live");
  assert.equal(await second.locator("video").count(), 1);
});

test("a browser that cannot run the swarm plays it natively, but a bad ticket does not", async (t) => {
  const stage = new Stage(t);
  const origin = await stage.origin("--require-tickets");
  const [ticket] = /ticket=\S+/.exec(origin.run("ticket"));
  const site = await siteWithHls(stage, origin.link, { index: "", paid: ticket });
  const profile = await stage.profile();
  const refused = await open(profile, `${site}/`);
  await until(refused, ({ state }) => state === "ticket-missing");

  await profile.addInitScript("delete window.WebAssembly");
  const unpaid = await open(profile, `${site}/`);
  await until(unpaid, ({ state }) => state === "no-core");
  const old = await open(profile, `${site}/paid.html`);
  await until(old, ({ state }) => state === "no-core");
  if (
    await old.locator("video.fallback").evaluate((it) => it.canPlayType("application/x-mpegurl"))
  ) {
    await expectFallback(old);
  } else {
    t.diagnostic("this Chromium has no HLS of its own");
  }
  for (const page of [refused, unpaid]) assert.equal(await page.locator("video").count(), 1);
});

test("a viewer who is watching when the origin dies gets the site's HLS, until it is back", async (t) => {
  const stage = new Stage(t);
  const origin = await stage.origin();
  const site = await siteWithHls(stage, origin.link, { index: 'hls-js="hls.min.js"' });
  const page = await stage.visit(`${site}/`);
  await expectMotion(page);
  await origin.crash();
  await expectFallback(page);
  await origin.resume();
  await expectMotion(page);
  await until(page, ({ state }) => state === "live");
  assert(!(await showsFallback(page)));
});

test("a newcomer gets the site's HLS while the origin has no input, until it has", async (t) => {
  const stage = new Stage(t);
  const origin = await Origin.start(await stage.host());
  const site = await siteWithHls(stage, origin.link, { index: 'hls-js="hls.min.js"' });
  const page = await stage.visit(`${site}/`);
  await expectFallback(page);
  assert.equal((await read(page)).state, "not-started");
  playClip(loadClip(120), origin.process.stdin, Date.now());
  await expectMotion(page);
  await until(page, ({ state }) => state === "live");
  assert(!(await showsFallback(page)));
});

test("a newcomer with no ticket gets no fallback, though the origin has no input", async (t) => {
  const stage = new Stage(t);
  const origin = await Origin.start(await stage.host(), undefined, ["--require-tickets"]);
  const [, ticket] = /ticket=(\S+)/.exec(origin.run("ticket"));
  const hlsJs = 'hls-js="hls.min.js"';
  const pages = { unpaid: hlsJs, paid: `${hlsJs} ticket="${ticket}"` };
  const [site, profile] = [await siteWithHls(stage, origin.link, pages), await stage.profile()];
  const unpaid = await open(profile, `${site}/unpaid.html`);
  await expectFallback(await open(profile, `${site}/paid.html`));
  assert.equal((await read(unpaid)).state, "ticket-missing");
  assert(!(await showsFallback(unpaid)));
});
