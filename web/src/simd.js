/** A module with one function, which returns `i8x16.splat(0)`. */
const USES_SIMD =
  "\0asm\x01\0\0\0\x01\x05\x01\x60\0\x01\x7b\x03\x02\x01\0\x0a\x08\x01\x06\0\x41\0\xfd\x0f\x0b";

/** Whether the browser can run the faster of the two cores. */
export const hasSimd = () =>
  typeof WebAssembly === "object" &&
  WebAssembly.validate(Uint8Array.from(USES_SIMD, (it) => it.charCodeAt(0)));
