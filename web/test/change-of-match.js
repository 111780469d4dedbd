// `make change-of-match`: the ms from choosing another paid match of one `swarmcast serve` to its
// moving picture, in Chromium, with $ROUND_TRIP_MS to the server and its edge.

import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { launch } from "./rig/browser.js";
import { serve } from "./rig/matches.js";
import { Network } from "./rig/network.js";
import { Nginx } from "./rig/nginx.js";

const { ROUND_TRIP_MS = 40, CHANGES = 12 } = process.env;
const LINK = { delay_ms: ROUND_TRIP_MS / 4 };
const LIMIT_MS = 800;

/** In the page: notes the wall time at which each frame is shown. */
function watchFrames() {
  window.shownAt = [];
  const watched = new WeakSet();
  setInterval(() => {
    const video = document.querySelector("swarmcast-player")?.shadowRoot?.querySelector("video");
    if (!video || watched.has(video)) return;
    watched.add(video);
    const look = () => window.shownAt.push(Date.now()) && video.requestVideoFrameCallback(look);
    video.requestVideoFrameCallback(look);
    video.addEventListener("emptied", () => (window.shownAt = []));
  }, 5);
}

/** In the page: the first frame after `began` that nine more follow within a second. */
const firstMoving = (began) =>
  window.shownAt?.find((at, nth) => at > began && window.shownAt[nth + 9] < at + 1000);

const network = new Network();
try {
  const [host, edge] = [await network.addHost(LINK), await network.addHost(LINK)];
  const flags = `--cap 50Mbit --edge http://${edge.ip}:8080 --edge-budget 500Mbit`;
  const { data, stream, publish } = await serve(host, flags, { isHttps: false });
  await Nginx.start(edge, readFileSync(`${data}/edge-nginx.conf`, "utf8"));
  const add = (name) => stream("add", name, "--tickets", "--competition", "league");
  const matches = [await add("derby"), await add("cup"), await add("final")];
  const { ticket } = await stream("ticket", "--competition", "league");
  const browser = await launch(await network.addHost({ ...LINK, filters: true }), [
    `--unsafely-treat-insecure-origin-as-secure=${new URL(matches[0].page).origin}`,
  ]);
  const page = await browser.newPage();
  await page.addInitScript(watchFrames);
  const ways = {
    "by its page": (it) => page.goto(`${it.page}#ticket=${ticket}`, { waitUntil: "commit" }),
    "by the player's link": ({ link }) =>
      page.$eval("swarmcast-player", (player, link) => player.setAttribute("link", link), link),
  };
  for (const [way, choose] of Object.entries(ways)) {
    const encoders = matches.map(publish);
    await sleep(8000);
    await ways["by its page"](matches[0]);
    const times = [];
    while (times.length < CHANGES) {
      await sleep(3000 + 2000 * Math.random());
      const began = Date.now();
      await choose(matches[(times.length + 1) % matches.length]);
      const moved = page.waitForFunction(firstMoving, began, { polling: 100, timeout: 15_000 });
      times.push((await moved.then((it) => it.jsonValue()).catch(() => Infinity)) - began);
    }
    const median = [...times].sort((a, b) => a - b)[times.length >> 1];
    console.log(`${way}: median ${median} ms, of ${times.join(" ")}`);
    if (median > LIMIT_MS) process.exitCode = 1;
    encoders.forEach((it) => it.kill("SIGKILL"));
    await page.goto("about:blank");
  }
} finally {
  await network.close();
}
