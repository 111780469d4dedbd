// Other engines than today's Chromium and Firefox: those of televisions, and WebKit. None needs a driver.

import assert from "node:assert/strict";
import { once } from "node:events";
import { existsSync, readdirSync, writeFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { scratchFolder } from "./broadcast.js";
import { BARCODE_BITS, FRAMES_PER_S } from "./clip.js";
import { here } from "./network.js";

const CHROMIUM_FLAGS = `--disable-gpu --autoplay-policy=no-user-gesture-required --mute-audio
  --disable-features=WebRtcHideLocalIpsWithMdns`.replace(/\s+/g, " ");

/** Runs a browser on a screen of its own. Its helpers end with it, since it has its own process numbers. */
async function run(host, command, settings, onLine) {
  const flags = "-displayfd 1 -nolock -nolisten unix -screen 0 800x600x24".split(" ");
  const screen = host.spawn("Xvfb", flags, { stdio: ["ignore", "pipe", "ignore"] });
  const [display] = await once(createInterface(screen.stdout), "line");
  const HOME = scratchFolder(host.network);
  const own = { HOME, XDG_RUNTIME_DIR: HOME, TMPDIR: HOME, DISPLAY: `:${display}` };
  const env = { PATH: process.env.PATH, LIBGL_ALWAYS_SOFTWARE: "1", ...own, ...settings };
  const apart = ["--pid", "--fork", "--kill-child", "--mount-proc", ...command];
  const browser = host.spawn("unshare", apart, { env, stdio: "ignore" });
  createInterface(browser.stderr).on("line", onLine);
}

/** The Chromium in a Qt `binding`. */
export const qt =
  (binding, python = "/usr/bin/python3") =>
  (host, url, onLine) => {
    const settings = {
      QTWEBENGINE_DISABLE_SANDBOX: "1",
      QTWEBENGINE_CHROMIUM_FLAGS: CHROMIUM_FLAGS,
      QT_QUICK_BACKEND: "software",
    };
    return run(host, [python, here("qt.py"), binding, url], settings, onLine);
  };

function webKit(host, url, onLine) {
  const program = readdirSync("/usr/lib")
    .flatMap((it) => ["4.0", "4.1"].map((api) => `/usr/lib/${it}/webkit2gtk-${api}/MiniBrowser`))
    .find(existsSync);
  const flags = ["--autoplay-policy=allow", "--enable-write-console-messages-to-stdout=true"];
  const settings = { WEBKIT_DISABLE_DMABUF_RENDERER: "1", NO_AT_BRIDGE: "1" };
  return run(host, [program, ...flags, url], settings, onLine);
}

/** Each opens `url` on `host`, and passes on every line of the page's console. They are Debian 12's. */
export const ENGINES = { "Chromium 87": qt("PyQt5"), "Chromium 102": qt("PyQt6"), WebKit: webKit };

/** Runs in the page, which may be as old as Chromium 63. */
function report(bits) {
  const tell = (what) => console.log(`report ${JSON.stringify(what)}`);
  addEventListener("error", ({ message }) => tell({ error: message }));
  addEventListener("unhandledrejection", ({ reason }) => tell({ error: `${reason.stack}` }));
  const context = document.createElement("canvas").getContext("2d");
  const speeds = new Set();
  setInterval(() => {
    const element = document.querySelector("swarmcast-player");
    if (!element || !element.shadowRoot) return;
    const { state, stats, showsFallback, shadowRoot } = element;
    const video = shadowRoot.querySelector(showsFallback ? ".fallback" : "video");
    video.onratechange = () => speeds.add(video.playbackRate);
    const isSeen = video.readyState > 1 && getComputedStyle(video).opacity !== "0";
    let frame;
    if (isSeen) {
      context.drawImage(video, 0, video.videoHeight - 5, video.videoWidth, 2, 0, 0, bits, 1);
      const { data } = context.getImageData(0, 0, bits, 1);
      frame = 0;
      for (let bit = 0; bit < bits; bit++) frame |= (data[4 * bit] > 128) << bit;
    }
    const seen = { state, showsFallback, frame, height: video.clientHeight, speeds: [...speeds] };
    const { timeline } = element.player;
    tell(Object.assign(seen, stats, { timeline, isSupported: window.Swarmcast.isSupported() }));
  }, 250);
}

/** A site whose pages have the element, and report what it shows. */
export class ReportingSite {
  #pages = 0;

  static async start(stage, ...folders) {
    const site = Object.assign(new ReportingSite(), {
      stage,
      folder: scratchFolder(stage.network),
    });
    site.url = await stage.site(site.folder, here("../../node_modules/hls.js/dist"), ...folders);
    return site;
  }

  /** `open` is an engine. The `prelude` runs before the player's script. */
  async watch(open, link, { attributes = "", prelude = "", line = {} } = {}) {
    const [name, screen] = [`${++this.#pages}.html`, new Screen()];
    writeFileSync(
      `${this.folder}/${name}`,
      `<!doctype html><meta charset="utf-8"><script>(${report})(${BARCODE_BITS}); ${prelude}</script>
       <script src="swarmcast.js"></script>
       <swarmcast-player link="${link}" muted any-size ${attributes}></swarmcast-player>`,
    );
    screen.host = await this.stage.host({ filters: true, ...line });
    await open(screen.host, `${this.url}/${name}`, (text) => screen.hear(text));
    return screen;
  }
}

class Screen {
  looks = [];
  errors = [];

  get now() {
    return this.looks.at(-1);
  }

  hear(line) {
    const [, json] = /report (\{.*\})/.exec(line) ?? [];
    const look = json && { at: Date.now(), ...JSON.parse(json) };
    if (look) (look.error ? this.errors : this.looks).push(look);
  }

  /** Waits for a look, from now on, that passes `test`. */
  async until(test) {
    for (const [began, first] = [Date.now(), this.looks.length]; ; await sleep(100)) {
      const look = this.looks.slice(first).find(test);
      if (look) return look;
      assert(
        Date.now() - began < 90_000,
        `never ${test}: ${JSON.stringify([this.now, this.errors])}`,
      );
    }
  }

  /** Waits until this much more of the clip has been shown. Nothing may have gone back, or thrown. */
  async expectPlay(seconds) {
    const first = await this.until(({ frame }) => frame > 0);
    const last = await this.until(({ frame }) => frame >= first.frame + FRAMES_PER_S * seconds);
    const since = this.looks.slice(this.looks.indexOf(first));
    const frames = since.map(({ frame }) => frame).filter(Boolean);
    assert.deepEqual(
      frames,
      [...frames].sort((one, other) => one - other),
    );
    assert.deepEqual(this.errors, []);
    return last;
  }
}
