// For a script tag, the core is a file beside the script.

let script = document.currentScript?.src || location.href;

/**
 * A link's `servers` are given when a download has failed. If the script came from one of its two
 * origins, this file and all later ones come from the other.
 */
export function readCore(hasSimd, servers) {
  const pair = servers ? [servers.origin, servers.standby].map((it) => new URL(it).origin) : [];
  const { origin, pathname } = new URL(script);
  if (pair.includes(origin)) script = pair[1 - pair.indexOf(origin)] + pathname;
  return fetch(new URL(hasSimd ? "swarmcast.wasm" : "swarmcast-portable.wasm", script));
}

export const readOpening = () => fetch(new URL("swarmcast-opening.wasm", script));

export const readLoader = () => fetch(new URL("swarmcast-loader.wasm", script));

/** A browser remembers that an import has failed, so each further attempt has another address. */
function importer(name) {
  let imports = 0;
  return () => import(new URL(`${name}${imports++ ? `?${imports}` : ""}`, script).href);
}

export const importTransmuxer = importer("swarmcast-ts.js");

export const importRewind = importer("swarmcast-rewind.js");
