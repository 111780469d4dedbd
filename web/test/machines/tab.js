// A viewer in a Chromium of its own, judged by what is on its screen.

import { X509Certificate, createHash } from "node:crypto";
import { processesOf } from "../rig/audience.js";
import { launch } from "../rig/browser.js";
import { BARCODE_BITS, FRAMES_PER_S } from "../rig/clip.js";

/** Frames between two that were seen were played, unless there are more of them than this. */
const MOST_UNSEEN = FRAMES_PER_S;

/**
 * Runs in the page. Reading a frame's number off the picture is dear, so it is done five times a
 * second, and at once after any seek or change of source, each of which begins a new `run`.
 */
function reportScreen({ bits, freeloads }) {
  if (freeloads) localStorage.setItem("swarmcast-upload", "0");
  const tell = (message) => console.debug(JSON.stringify({ at: Date.now(), ...message }));
  const context = new OffscreenCanvas(bits, 1).getContext("2d", { willReadFrequently: true });
  let [run, lookAt] = [0, 0];
  const breakRun = () => ([run, lookAt] = [run + 1, 0]);
  const look = (video) => {
    video.requestVideoFrameCallback(() => look(video));
    // Taken first, since the tab may be frozen while the picture is being read.
    const at = Date.now();
    // The page covers a picture that is too old.
    if (video.parentElement.classList.contains("stale")) return breakRun();
    if (at < lookAt) return;
    lookAt = at + 190;
    context.drawImage(video, 0, video.videoHeight - 10, video.videoWidth, 4, 0, 0, bits, 1);
    const { data } = context.getImageData(0, 0, bits, 1);
    let frame = 0;
    for (let bit = 0; bit < bits; bit++) frame |= (data[4 * bit] > 128) << bit;
    tell({ at, frame, run });
  };
  const finder = setInterval(() => {
    const element = document.querySelector("swarmcast-player");
    const video = (element?.shadowRoot ?? document).querySelector("video");
    if (!video) return;
    clearInterval(finder);
    tell({ kind: "loaded" });
    for (const event of ["seeking", "emptied"]) video.addEventListener(event, breakRun);
    video.requestVideoFrameCallback(() => look(video));
    setInterval(() => {
      const { droppedVideoFrames: dropped, totalVideoFrames } = video.getVideoPlaybackQuality();
      const { state, stats } = element ?? window.player ?? {};
      const { loadedBytes } = window;
      tell({ kind: "stats", state, ...stats, dropped, totalVideoFrames, loadedBytes });
    }, 2000);
  }, 10);
}

/** The frames that were played up to one that is `seen`, given the `last` that was. */
export function framesUpTo(seen, last) {
  const step = seen.frame - last?.frame;
  const count = last?.run === seen.run && step >= 0 && step <= MOST_UNSEEN ? step : 1;
  return Array.from({ length: count }, (_, nth) => seen.frame - count + 1 + nth);
}

export class Tab {
  #computer;
  #profile;
  #page;
  #url;
  #plays;
  #frozen = [];

  static async create(computer, host, { folder }, plays) {
    // Unlike a certificate whose errors are ignored, one that is trusted lets the page be cached.
    const { publicKey } = new X509Certificate(folder.text("tls.pem"));
    const key = createHash("sha256").update(publicKey.export({ type: "spki", format: "der" }));
    const trust = `--ignore-certificate-errors-spki-list=${key.digest("base64")}`;
    const tab = new Tab();
    const browser = await launch(computer, [trust]);
    tab.#profile = await browser.newContext({ viewport: { width: 480, height: 400 } });
    await tab.#profile.addInitScript(reportScreen, { ...host, bits: BARCODE_BITS });
    [tab.#computer, tab.#plays] = [computer, plays];
    tab.#url = folder.pageUrl;
    tab.#page = await tab.#profile.newPage();
    return tab;
  }

  start() {
    const [page, plays] = [this.#page, this.#plays];
    const { record, host } = plays;
    const fail = ({ message }) => page.isClosed() || record.write("error", { host, message });
    let last;
    page.on("pageerror", fail).on("crash", () => fail({ message: "the tab crashed" }));
    page.on("console", (message) => {
      if (message.type() !== "debug" || !message.text().startsWith('{"at"')) return;
      const { kind, ...told } = JSON.parse(message.text());
      const at = told.at - record.start;
      if (kind) return record.write(kind, { host, ...told, at });
      if (told.frame < last?.frame) record.write("backwards", { host, at, frame: told.frame });
      framesUpTo(told, last).forEach((frame) => plays.add(at, frame));
      last = told;
    });
    page.goto(this.#url, { waitUntil: "commit", timeout: 0 }).catch(fail);
  }

  async leave() {
    await this.#page.close();
    this.#page = await this.#profile.newPage();
  }

  /** The tunnel has cut it off, so its goodbye goes nowhere. */
  crash() {
    return this.leave();
  }

  pause() {
    this.#frozen = processesOf([this.#computer]).filter((pid) => pid !== this.#computer.pid);
    this.#signal("SIGSTOP");
  }

  resume() {
    this.#signal("SIGCONT");
  }

  #signal(name) {
    for (const pid of this.#frozen) {
      try {
        process.kill(pid, name);
      } catch {
        // It was one of the browser's short-lived helpers.
      }
    }
  }
}
