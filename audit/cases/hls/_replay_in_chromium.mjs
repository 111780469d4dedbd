// Plays replays to their ends in Chromium: node _replay_in_chromium.mjs SECONDS PLAYER=URL...
// A PLAYER is hls.js, or page for the origin's own. For each it prints, as JSON, the numbers of the pictures that it
// gave the browser to play, how many the browser decoded, and whether it came to the end.

/* global Hls -- the page has it */
import { execSync } from "node:child_process";
import { createRequire } from "node:module";
import { resolve } from "node:path";

const [seconds, ...wanted] = process.argv.slice(2);
const browser = await createRequire(`${resolve("web")}/`)("playwright-core").chromium.launch({
  executablePath: process.env.CHROMIUM ?? execSync("command -v chromium", { encoding: "utf8" }).trim(),
  args: ["--disable-gpu", "--autoplay-policy=no-user-gesture-required"],
});

/** Runs in a page. */
function notePictures() {
  const [add, frames, decoded] = [MediaSource.prototype.addSourceBuffer, [], [0]];
  function appendBuffer(bytes) {
    const marks = new TextDecoder("latin1").decode(bytes).matchAll(/numbered-picture(\d{6})/g);
    SourceBuffer.prototype.appendBuffer.call(this, bytes);
    frames.push(...[...marks].map((it) => Number(it[1])));
  }
  // Our page gives the same bytes to its buffer for sound.
  MediaSource.prototype.addSourceBuffer = function (type) {
    return Object.assign(add.call(this, type), type.includes("avc") && { appendBuffer });
  };
  setInterval(() => {
    const element = document.querySelector("swarmcast-player");
    const video = (element?.shadowRoot ?? document).querySelector("video");
    // The count begins again with each new source.
    const count = video?.getVideoPlaybackQuality().totalVideoFrames ?? 0;
    decoded[decoded.length - Number(count >= decoded.at(-1))] = count;
    const ended = frames.length > 0 && (element ? element.player?.state === "ended" : video?.ended);
    window.outcome = { frames, decoded: decoded.reduce((sum, it) => sum + it), ended };
  }, 50);
}

const outcomes = wanted.map(async (it) => {
  const [, name, url] = /^(.*?)=(.*)/.exec(it);
  const page = await browser.newPage();
  await page.addInitScript(notePictures);
  await page.goto(name === "page" ? url : "data:text/html,<video autoplay></video>");
  if (name === "hls.js") {
    await page.addScriptTag({ path: "web/node_modules/hls.js/dist/hls.min.js" });
    await page.evaluate((source) => {
      const hls = new Hls();
      hls.attachMedia(document.querySelector("video"));
      hls.loadSource(source);
    }, url);
  }
  await page.waitForFunction(() => window.outcome?.ended, null, { timeout: seconds * 1000, polling: 500 }).catch(() => {});
  return page.evaluate(() => window.outcome);
});
console.log(JSON.stringify(await Promise.all(outcomes)));
await browser.close();
