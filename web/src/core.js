// Loading the protocol core, in the fastest build that the browser can run.

import { readCore } from "#core-source";
import init from "../core/core.js";

/** A module with one function, which returns `i8x16.splat(0)`. */
const USES_SIMD =
  "\0asm\x01\0\0\0\x01\x05\x01\x60\0\x01\x7b\x03\x02\x01\0\x0a\x08\x01\x06\0\x41\0\xfd\x0f\x0b";

let loading;

export const canLoadCore = () => typeof WebAssembly === "object";

/** Once for all the players on a page. */
export async function loadCore() {
  const hasSimd = WebAssembly.validate(Uint8Array.from(USES_SIMD, (it) => it.charCodeAt(0)));
  loading ??= init({ module_or_path: readCore(hasSimd) }).catch((error) => {
    // The next player on the page tries the download again.
    loading = undefined;
    throw error;
  });
  await loading;
}
