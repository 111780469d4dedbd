// For a bundler, the core is a module that is imported on demand. Each bundler has its own way with
// `.wasm` files, but they all know what to do with that. See journal 140.

/** The modules are the site's own, so no origin has them. */
export function useServers() {}

export async function readCore(hasSimd, compile) {
  if (!hasSimd || !globalThis.DecompressionStream) {
    return compile((await import("../core/portable/core_bg.wasm")).default);
  }
  return compile(unzipped(await import("../core/core_bg.wasm.gz")));
}

export const readOpening = async (compile) =>
  compile(unzipped(await import("../core/opening/core_bg.wasm.gz")));

export const readLoader = async () => (await import("../core/loader/core_bg.wasm")).default;

/** Base64 compresses badly, so the compressing was done first. */
function unzipped({ default: gzipped }) {
  const stream = new Blob([gzipped]).stream().pipeThrough(new DecompressionStream("gzip"));
  return new Response(stream, { headers: { "Content-Type": "application/wasm" } });
}

export const importTransmuxer = () => import("mpegts.js");

export const importRewind = () => import("./rewind/index.js");
