// What one machine saw, as lines of JSON. Times are in milliseconds since the run's start.

import { mkdirSync, openSync, writeSync } from "node:fs";
import { FRAMES_PER_S } from "../rig/clip.js";

export const timeOf = (frame) => (frame * 1000) / FRAMES_PER_S;

export class Record {
  #file;

  constructor(folder, machine, start) {
    mkdirSync(folder, { recursive: true });
    this.#file = openSync(`${folder}/${machine}.jsonl`, "w");
    Object.assign(this, { folder, start });
  }

  now() {
    return Date.now() - this.start;
  }

  /** Each line is written at once, since the machine may be killed at any moment. */
  write(kind, fields) {
    writeSync(this.#file, `${JSON.stringify({ kind, at: this.now(), ...fields })}\n`);
  }
}

/** Gathers the frames that one viewer plays into unbroken runs of a second at most. */
export class Plays {
  #run;

  constructor(record, host, maxDelay) {
    Object.assign(this, { record, host, maxDelay });
  }

  add(at, frame) {
    const age = at - timeOf(frame);
    if (age > this.maxDelay) return this.record.write("late", { host: this.host, at, frame });
    if (frame !== this.#run?.until || frame - this.#run.from >= FRAMES_PER_S) this.flush();
    this.#run ??= { host: this.host, at, from: frame, age };
    Object.assign(this.#run, { until: frame + 1, age: Math.max(age, this.#run.age) });
  }

  flush() {
    if (this.#run) this.record.write("played", this.#run);
    this.#run = undefined;
  }
}
