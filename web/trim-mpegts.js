// Bundles mpegts.js from its sources, without the parts that the player never runs. See journal 700.

import { readFileSync } from "node:fs";
import { resolve } from "node:path";

/** The player gives it MPEG-TS, through a loader of our own, on the page's thread. */
const UNUSED = [
  "flv-demuxer",
  "fetch-stream-loader",
  "websocket-loader",
  "xhr-moz-chunked-loader",
  "xhr-range-loader",
  "native-player",
  "player-engine-dedicated-thread",
  "transmuxing-worker",
  "webworkify-webpack",
];
/** Of all that, only the test for FLV is ever called. */
const STAND_IN = "export default class { static probe() { return { match: false }; } }";

const source = (name) => new RegExp(`mpegts\\.js.src.*\\b(${name})\\.[jt]s$`);

/** Options for esbuild. */
export const trimmedMpegts = {
  // As in its own build, a field that is only declared is not set.
  tsconfigRaw: { compilerOptions: { useDefineForClassFields: false } },
  plugins: [
    {
      name: "trim-mpegts",
      setup({ onResolve, onLoad }) {
        const path = resolve("node_modules/mpegts.js/src/mpegts.js");
        onResolve({ filter: /^mpegts\.js$/ }, () => ({ path }));
        onLoad({ filter: source(UNUSED.join("|")) }, () => ({ contents: STAND_IN }));
        onLoad({ filter: source("polyfill") }, () => ({
          contents: "export default { install() {} }",
        }));
        // A header with no layout leaves that to the frames, and browsers heed those under any other.
        onLoad({ filter: source("aac") }, ({ path }) => ({
          contents: readFileSync(path, "utf8").replace("= frame.channel_config", "$& || 2"),
          loader: "ts",
        }));
        // These two use forms that only webpack understands.
        onLoad({ filter: source("player-engine-main-thread|transmuxer") }, ({ path }) => ({
          contents: readFileSync(path, "utf8")
            .replace("import * as EventEmitter", "import EventEmitter")
            .replace(/require\.resolve\(.*?\)/, ""),
          loader: path.slice(-2),
        }));
      },
    },
  ],
};
