// For a bundler, the core is a module that is imported on demand. Each bundler has its own way with
// `.wasm` files, but they all know what to do with that. See journal 140.

import { surely } from "./import-again.js";

/** The modules are the site's own, so no origin has them. */
export function useServers() {}

export async function readCore(hasSimd, compile) {
  if (!hasSimd || !globalThis.DecompressionStream) {
    return compile((await surely(import("../core/portable/core_bg.wasm"))).default);
  }
  return compile(unzipped(await surely(import("../core/core_bg.wasm.gz"))));
}

export const readOpening = async (compile) =>
  compile(unzipped(await surely(import("../core/opening/core_bg.wasm.gz"))));

export const readLoader = async () => (await surely(import("../core/loader/core_bg.wasm"))).default;

/** Base64 compresses badly, so the compressing was done first. */
function unzipped({ default: gzipped }) {
  const stream = new Blob([gzipped]).stream().pipeThrough(new DecompressionStream("gzip"));
  return new Response(stream, { headers: { "Content-Type": "application/wasm" } });
}

export const importTransmuxer = () => surely(import("mpegts.js"));

export const importRewind = () => surely(import("./rewind/index.js"));
