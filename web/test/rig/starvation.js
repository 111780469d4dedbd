// Measures whether the machine stops a test, or has too few processors for it. See journal 1052.
// Stops are timed in a thread of their own, since a test may block its own, as when it encodes a clip.

import { readFileSync } from "node:fs";
import { Worker, isMainThread, workerData } from "node:worker_threads";

const PERIOD_MS = 20;
/** A run is starved if the thread was ever this late. The tests allow freezes of twice as long. */
const WORST_MS = 1000;
/** Or if the router had packets and no processor for this share of the time, and over WORST_MS in all. */
const WAITING_SHARE = 0.8;
/** What the two threads share. */
const [STOP, WORST] = [0, 1];

function measure(shared) {
  for (let last = performance.now(); Atomics.load(shared, STOP) === 0;) {
    Atomics.wait(shared, STOP, 0, PERIOD_MS);
    const now = performance.now();
    const late = now - last - PERIOD_MS;
    last = now;
    if (late > shared[WORST]) Atomics.store(shared, WORST, late);
  }
}

if (!isMainThread && workerData?.starvation) measure(workerData.starvation);

/** How long a process has waited for a processor, or 0 if the kernel does not say. */
function waitedMs(pid) {
  try {
    return readFileSync(`/proc/${pid}/schedstat`, "utf8").split(" ")[1] / 1e6;
  } catch {
    return 0;
  }
}

/** The processor time that a virtual machine's host has taken from it, on all cores. */
const stolenMs = () => 10 * readFileSync("/proc/stat", "utf8").split(/\s+/)[8];

export class StarvationMeter {
  #stolenBefore = stolenMs();
  #shared = new Int32Array(new SharedArrayBuffer(8));
  #began = performance.now();

  constructor() {
    const options = { workerData: { starvation: this.#shared }, execArgv: [] };
    new Worker(new URL(import.meta.url), options).unref();
  }

  /** Returns whether the run `isStarved`, and a `summary` of what was measured. */
  stop(routerPid) {
    Atomics.store(this.#shared, STOP, 1);
    const [worst, waited] = [Atomics.load(this.#shared, WORST), waitedMs(routerPid)];
    const share = waited / (performance.now() - this.#began);
    return {
      isStarved: worst > WORST_MS || (share > WAITING_SHARE && waited > WORST_MS),
      summary: `the machine was up to ${worst} ms late, and kept the router waiting for ${Math.round(100 * share)}% of the time; its host stole ${stolenMs() - this.#stolenBefore} ms`,
    };
  }
}
