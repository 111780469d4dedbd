// Our build of mpegts.js must give a browser the very bytes that its authors' build gives, in each codec.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { createHash } from "node:crypto";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { setImmediate as turn } from "node:timers/promises";
import { runInNewContext } from "node:vm";
import { build } from "esbuild";
import { trimmedMpegts } from "../trim-mpegts.js";
import { here } from "./rig/network.js";

process.chdir(here("../.."));
const { outputFiles } = await build({
  ...trimmedMpegts,
  stdin: { contents: 'import it from "mpegts.js"; self.mpegts = it', resolveDir: "." },
  bundle: true,
  minify: true,
  write: false,
});
const OURS = outputFiles[0].text;
const THEIRS = readFileSync("node_modules/mpegts.js/dist/mpegts.js", "utf8");

/** For each type of source buffer, the size and hash of every piece that the build in `script` appends. */
async function transmux(script, stream) {
  const appended = {};
  class MediaSource extends EventTarget {
    readyState = "open";
    static isTypeSupported = () => true;
    addEventListener(name, listener) {
      if (name === "sourceopen") queueMicrotask(listener);
    }
    addSourceBuffer(type) {
      const appendBuffer = (data) => {
        const hash = createHash("sha1").update(new Uint8Array(data)).digest("hex");
        (appended[type] ??= []).push([data.byteLength, hash]);
      };
      return Object.assign(new EventTarget(), { buffered: [], appendBuffer });
    }
  }
  const self = {
    MediaSource,
    navigator: { userAgent: "Chrome/156.0.0.0" },
    URL: { createObjectURL() {} },
    performance,
    setInterval() {},
    setTimeout() {},
  };
  runInNewContext(script, Object.assign(self, { self, window: self }));
  const { BaseLoader, LoggingControl, createPlayer } = self.mpegts;
  LoggingControl.enableAll = false;
  let loader;
  class Loader extends BaseLoader {
    open() {
      loader = this;
    }
  }
  const options = { customLoader: Loader, enableStashBuffer: false, lazyLoad: false };
  const player = createPlayer({ type: "mpegts", isLive: true, url: "test" }, options);
  const element = { buffered: [], currentTime: 0, load() {}, removeAttribute() {} };
  player.attachMediaElement(Object.assign(new EventTarget(), element));
  player.load();
  for (let at = 0; at < stream.length; at += 20 * 188) {
    await turn();
    const { buffer, length } = Uint8Array.from(stream.subarray(at, at + 20 * 188));
    loader.onDataArrival(buffer, at, at + length);
  }
  await turn();
  return appended;
}

for (const [codecs, types] of [
  ["-c:v libx264 -c:a aac", /avc1.*mp4a/],
  ["-c:v libx264 -c:a aac -mpegts_flags latm", /avc1.*mp4a/],
  ["-c:v libx264 -c:a mp3", /avc1.*mpeg/],
  ["-c:v libx264 -c:a ac3", /avc1.*ac-3/],
  ["-c:v libx264 -c:a eac3", /avc1.*ec-3/],
  ["-c:v libx265 -x265-params log-level=none -c:a libopus", /hvc1.*opus/i],
]) {
  test(`the trimmed mpegts.js makes the same of ${codecs}`, async () => {
    const inputs = "-v error -f lavfi -i testsrc2=size=320x180 -f lavfi -i sine=r=48000 -t 4";
    const stream = execFileSync("ffmpeg", `${inputs} ${codecs} -g 25 -f mpegts -`.split(" "));
    const ours = await transmux(OURS, stream);
    assert.match(Object.keys(ours).sort().reverse().join(), types);
    assert(Object.values(ours).every((pieces) => pieces.length > 3));
    assert.deepEqual(ours, await transmux(THEIRS, stream));
  });
}
