// For a script tag, the core is a file beside the script.

const SCRIPT = document.currentScript?.src || location.href;

export const readCore = (hasSimd) =>
  fetch(new URL(hasSimd ? "swarmcast.wasm" : "swarmcast-portable.wasm", SCRIPT));
