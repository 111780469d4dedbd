// For a script tag, the core is a file beside the script.

const SCRIPT = document.currentScript?.src || location.href;

export const readCore = (hasSimd) =>
  fetch(new URL(hasSimd ? "swarmcast.wasm" : "swarmcast-portable.wasm", SCRIPT));

export const readOpening = () => fetch(new URL("swarmcast-opening.wasm", SCRIPT));

let imports = 0;

/** A browser remembers that an import has failed, so each further attempt has another address. */
export const importTransmuxer = () =>
  import(new URL(`swarmcast-ts.js${imports++ ? `?${imports}` : ""}`, SCRIPT).href);
