// For a script tag, the core is a file beside the script.

import { PlayerFiles } from "./player-files.js";

const script = document.currentScript?.src || location.href;
const files = new PlayerFiles(script);

export const useServers = (servers) => files.useServers(servers);

/** A download has succeeded only once `compile` has read all of it. */
const read = (name, compile) => files.get(name, (url) => fetch(url).then(compile));

export const readCore = (hasSimd, compile) =>
  read(hasSimd ? "swarmcast.wasm" : "swarmcast-portable.wasm", compile);

export const readOpening = (compile) => read("swarmcast-opening.wasm", compile);

export const readLoader = () => fetch(new URL("swarmcast-loader.wasm", script));

export const importTransmuxer = () => files.get("swarmcast-ts.js", (url) => import(url));

export const importRewind = () => files.get("swarmcast-rewind.js", (url) => import(url));
