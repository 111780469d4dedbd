// Loading the protocol core, in the fastest build that the browser can run, and the worker that runs it.

import { readCore, readOpening } from "#core-source";
import WORKER_SOURCE from "../core/worker.txt";
import { trusted } from "./content-policy.js";

/** A module with one function, which returns `i8x16.splat(0)`. */
const USES_SIMD =
  "\0asm\x01\0\0\0\x01\x05\x01\x60\0\x01\x7b\x03\x02\x01\0\x0a\x08\x01\x06\0\x41\0\xfd\x0f\x0b";

let compiling;
let compilingOpening;

export const canLoadCore = () => typeof WebAssembly === "object" && typeof Worker === "function";

async function compile() {
  const hasSimd = WebAssembly.validate(Uint8Array.from(USES_SIMD, (it) => it.charCodeAt(0)));
  const source = await readCore(hasSimd);
  if (!(source instanceof Response)) return WebAssembly.compile(source);
  // Only a file that is served with the right type can be compiled while it downloads.
  const canStream = source.headers.get("Content-Type") === "application/wasm";
  return canStream
    ? WebAssembly.compileStreaming(source)
    : WebAssembly.compile(await source.arrayBuffer());
}

/** Resolves to the compiled module, which all the players on a page share. */
export function compileCore() {
  return (compiling ??= compile().catch((error) => {
    // The next player on the page tries the download again.
    compiling = undefined;
    throw error;
  }));
}

/** The same for the small module that plays the opening. Without it, the first picture waits for the core. */
export const compileOpening = () =>
  (compilingOpening ??= readOpening().then(async (it) =>
    WebAssembly.compile(await it.arrayBuffer()),
  ));

/** The worker's source is inside this script, so that it needs no file on the page's own site. */
export function startWorker(workerUrl, signal) {
  if (workerUrl) return new Worker(trusted("ScriptURL", workerUrl));
  const url = URL.createObjectURL(new Blob([WORKER_SOURCE], { type: "text/javascript" }));
  signal.addEventListener("abort", () => URL.revokeObjectURL(url));
  return new Worker(trusted("ScriptURL", url));
}
