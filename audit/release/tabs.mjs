// Drives Chromium for tabs.py. Each line of input names a tab, and perhaps an address to open in it.
// Each line of output says what that tab shows.

import { execSync } from "node:child_process";
import { createRequire } from "node:module";
import { createInterface } from "node:readline";

const { chromium } = createRequire(new URL("../../web/", import.meta.url))("playwright-core");
const browser = await chromium.launch({
  executablePath: execSync("command -v chromium", { encoding: "utf8" }).trim(),
  args: [
    "--disable-gpu",
    "--autoplay-policy=no-user-gesture-required",
    "--disable-features=WebRtcHideLocalIpsWithMdns",
    "--ignore-certificate-errors",
  ],
});

function look() {
  const element = document.querySelector("swarmcast-player");
  const root = element?.shadowRoot ?? document.body;
  const shown = [...root.children].filter((it) => !["style", "script"].includes(it.localName));
  return {
    state: element?.state ?? window.swarm?.state,
    frames: root.querySelector("video")?.getVideoPlaybackQuality().totalVideoFrames ?? 0,
    fromSwarm: window.swarm?.stats.fromSwarm ?? 0,
    text: shown.map((it) => it.innerText).join(" "),
  };
}

const tabs = new Map();
for await (const line of createInterface({ input: process.stdin })) {
  const [name, url] = JSON.parse(line);
  if (!tabs.has(name)) tabs.set(name, await browser.newPage());
  try {
    if (url) await tabs.get(name).goto(url);
    console.log(JSON.stringify(await tabs.get(name).evaluate(look)));
  } catch (error) {
    console.log(JSON.stringify({ frames: 0, fromSwarm: 0, text: error.message }));
  }
}
await browser.close();
