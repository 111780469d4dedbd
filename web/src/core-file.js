// For a script tag, the core is a file beside the script.

const SCRIPT = document.currentScript?.src || location.href;

export const readCore = (hasSimd) =>
  fetch(new URL(hasSimd ? "swarmcast.wasm" : "swarmcast-portable.wasm", SCRIPT));

export const readOpening = () => fetch(new URL("swarmcast-opening.wasm", SCRIPT));

export const readLoader = () => fetch(new URL("swarmcast-loader.wasm", SCRIPT));

/** A browser remembers that an import has failed, so each further attempt has another address. */
function importer(name) {
  let imports = 0;
  return () => import(new URL(`${name}${imports++ ? `?${imports}` : ""}`, SCRIPT).href);
}

export const importTransmuxer = importer("swarmcast-ts.js");

export const importRewind = importer("swarmcast-rewind.js");
