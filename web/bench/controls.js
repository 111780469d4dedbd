// Weighs media-chrome against the element's own controls: the script's size, and the time to the first picture.
//
//   npm install --no-save media-chrome && unshare --map-root-user --net node bench/controls.js

import { readFileSync, writeFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { gzipSync } from "node:zlib";
import { build } from "esbuild";
import { scratchFolder } from "../test/rig/broadcast.js";
import { open, until } from "../test/rig/browser.js";
import { here } from "../test/rig/network.js";
import { Stage } from "../test/rig/stage.js";

const ROUNDS = 9;
const BUTTONS = ["play-button", "mute-button", "volume-range", "fullscreen-button"];
const PARTS = ["controller", "control-bar", ...BUTTONS];
const MENUS = ["rendition-menu", "rendition-menu-button"];

const stage = new Stage({ after() {} });
const origin = await stage.origin("--cap", "60Mbit");
const folder = scratchFolder(stage.network);
const designs = {
  own: [
    `import "./src/element.js";`,
    `<swarmcast-player link="${origin.link}" muted></swarmcast-player>`,
  ],
  "media-chrome": [
    `${PARTS.map((it) => `import "media-chrome/dist/media-${it}.js";`).join("")}
     ${MENUS.map((it) => `import "media-chrome/dist/menu/media-${it}.js";`).join("")}
     import { Swarmcast } from "./src/index.js";
     window.player = new Swarmcast();
     player.attachMedia(document.querySelector("video"));
     player.loadSource("${origin.link}");`,
    `<media-controller><video slot="media" autoplay muted></video>
     <media-rendition-menu hidden anchor="auto"></media-rendition-menu><media-control-bar>
     ${[...BUTTONS, MENUS[1]].map((it) => `<media-${it}></media-${it}>`).join("")}
     </media-control-bar></media-controller>`,
  ],
};
for (const [name, [contents, markup]] of Object.entries(designs)) {
  const outfile = `${folder}/${name}.js`;
  await build({
    stdin: { contents, resolveDir: here("../..") },
    outfile,
    bundle: true,
    minify: true,
    target: "es2022",
    conditions: ["script-tag"],
    loader: { ".css": "text", ".html": "text" },
  });
  const preload = `<link rel="preload" href="swarmcast.wasm" as="fetch" crossorigin>`;
  writeFileSync(`${folder}/${name}.html`, `${preload}${markup}<script src="${name}.js"></script>`);
  console.log(`${name}: ${gzipSync(readFileSync(outfile)).length} bytes gzipped`);
}
const site = await stage.site(folder);
const home = await stage.profile({ delay_ms: 25 });
for (const [link, mbits, slowdown] of [
  ["fast", 50, 1],
  ["phone", 4, 4],
]) {
  // The clip lasts two minutes.
  await origin.crash();
  origin.began = undefined;
  await origin.resume();
  const times = Object.fromEntries(Object.keys(designs).map((name) => [name, []]));
  for (let round = 0; round < ROUNDS; round++) {
    for (const name of Object.keys(designs)) {
      const page = await open(home, "about:blank");
      const tools = await home.newCDPSession(page);
      await tools.send("Network.enable");
      await tools.send("Network.setCacheDisabled", { cacheDisabled: true });
      const speeds = { downloadThroughput: mbits * 125_000, uploadThroughput: -1 };
      await tools.send("Network.emulateNetworkConditions", {
        offline: false,
        latency: 0,
        ...speeds,
      });
      await tools.send("Emulation.setCPUThrottlingRate", { rate: slowdown });
      // Each design meets the keyframes, which are 2 s apart, at the same evenly spread moments.
      await sleep(2000 - ((Date.now() - origin.began + (2000 * round) / ROUNDS) % 2000));
      await page.goto(`${site}/${name}.html`);
      const { sightings, openedAt } = await until(page, (it) => it.sightings.length > 0);
      times[name].push(Math.round(sightings[0].at - openedAt));
      const ran = () => performance.getEntriesByType("navigation")[0].domInteractive;
      (times[`${name}, script`] ??= []).push(Math.round(await page.evaluate(ran)));
      await page.close();
    }
  }
  for (const [name, all] of Object.entries(times)) {
    all.sort((a, b) => a - b);
    console.log(`${link}, ${name}: median ${all[ROUNDS >> 1]} ms, ${all[0]} to ${all.at(-1)}`);
  }
}
await stage.network.close();
