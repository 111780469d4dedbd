// For a bundler, the core is a module that is imported on demand. Each bundler has its own way with
// `.wasm` files, but they all know what to do with that. See journal 140.

export async function readCore(hasSimd) {
  if (!hasSimd || !globalThis.DecompressionStream) {
    return (await import("../core/portable/core_bg.wasm")).default;
  }
  // Base64 compresses badly, so the compressing was done first.
  const { default: gzipped } = await import("../core/core_bg.wasm.gz");
  const stream = new Blob([gzipped]).stream().pipeThrough(new DecompressionStream("gzip"));
  return new Response(stream, { headers: { "Content-Type": "application/wasm" } });
}

export const importTransmuxer = () => import("mpegts.js");
