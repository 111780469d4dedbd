// Loading the protocol core, in the fastest build that the browser can run, and the worker that runs it.

import { readCore, readOpening } from "#core-source";
import WORKER_SOURCE from "../core/worker.txt";
import { trusted } from "./content-policy.js";
import { hasSimd } from "./simd.js";

let compiling;
let compilingOpening;

/** Chromium 69 cannot hand a compiled module to a worker, which must then compile the bytes itself. */
function canShareModules() {
  try {
    const empty = new WebAssembly.Module(Uint8Array.of(0, 97, 115, 109, 1, 0, 0, 0));
    new MessageChannel().port1.postMessage(empty);
    return true;
  } catch ({ name }) {
    return name !== "DataCloneError";
  }
}

/** `source` is a response, or bytes. */
async function compileFrom(source) {
  const isResponse = source instanceof Response;
  if (isResponse && !source.ok) throw new Error(`${source.url} answers ${source.status}`);
  const shares = canShareModules();
  // Only a file that is served with the right type can be compiled while it downloads.
  const isTyped = isResponse && source.headers.get("Content-Type") === "application/wasm";
  if (shares && isTyped && WebAssembly.compileStreaming)
    return WebAssembly.compileStreaming(source);
  const bytes = isResponse ? await source.arrayBuffer() : source;
  return shares ? WebAssembly.compile(bytes) : bytes;
}

export class FailedDownload extends Error {}

async function compile() {
  try {
    return await readCore(hasSimd(), compileFrom);
  } catch (error) {
    throw error instanceof WebAssembly.CompileError ? error : new FailedDownload(error);
  }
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
export const compileOpening = () => (compilingOpening ??= readOpening(compileFrom));

/**
 * The worker's source is inside this script, so that it needs no file on the page's own site.
 * One that is `waiting` for it is used.
 */
export function startWorker(workerUrl, signal, waiting) {
  if (workerUrl) return new Worker(trusted("ScriptURL", workerUrl));
  const url = URL.createObjectURL(new Blob([WORKER_SOURCE], { type: "text/javascript" }));
  signal.addEventListener("abort", () => URL.revokeObjectURL(url));
  waiting?.postMessage(url);
  return waiting ?? new Worker(trusted("ScriptURL", url));
}
