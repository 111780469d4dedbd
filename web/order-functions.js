// `order-functions.js MODULE.wasm`: names the module's functions so that, sorted by name, each is beside one like it.
// gzip looks back only 32 kB, so `wasm-opt --reorder-functions-by-name` then makes the download smaller. See journal 4853.

import { appendFileSync, readFileSync } from "node:fs";
import { bodiesOf, importCount } from "./wasm-file.js";

/** Two functions are as alike as the runs of this many bytes that they share. */
const RUN_BYTES = 6;
/** A run that more functions have than this says nothing of any two. */
const COMMON = 80;
/** gzip still sees the functions before the last, so each counts for this share of the one after it. See journal 7409. */
const DECAY = 0.9;
/** A lesser likeness is forgotten. */
const FAINT = 0.02;

/**
 * Goes on to the function that is most like the last few.
 * @param {Buffer[]} bodies
 */
function tour(bodies) {
  const runs = bodies.map(
    (body) =>
      new Set(Array.from(body.subarray(RUN_BYTES - 1), (_, at) => body.readUIntLE(at, RUN_BYTES))),
  );
  /** @type {Map<number, number[]>} */
  const holders = new Map();
  runs.forEach((own, index) =>
    own.forEach((run) => holders.get(run)?.push(index) ?? holders.set(run, [index])),
  );
  const [order, left] = [/** @type {number[]} */ ([]), new Set(bodies.keys())];
  /** @type {Map<number, number>} */
  const likeness = new Map();
  for (let last = 0; left.delete(last);) {
    order.push(last);
    likeness.forEach((value, other) =>
      value < FAINT || other === last ? likeness.delete(other) : likeness.set(other, DECAY * value),
    );
    for (const run of runs[last]) {
      const all = holders.get(run) ?? [];
      for (const other of all.length < COMMON ? all.filter((it) => left.has(it)) : [])
        likeness.set(other, (likeness.get(other) ?? 0) + 1 / Math.sqrt(runs[other].size + 20));
    }
    const [next = -1] = left;
    [last] = [...likeness].reduce((best, it) => (it[1] > best[1] ? it : best), [next, 0]);
  }
  return order;
}

/** @type {(value: number) => number[]} */
const leb128 = (value) => (value < 128 ? [value] : [128 | (value % 128), ...leb128(value >> 7)]);
/** @type {(bytes: number[] | Buffer) => number[]} */
const withLength = (bytes) => [...leb128(bytes.length), ...bytes];

const path = process.argv[2];
const module = readFileSync(path);
const imported = importCount(module);
const order = tour(bodiesOf(module));
/** @type {number[][]} */
const names = [];
order.forEach(
  (index, rank) =>
    (names[index] = [
      ...leb128(imported + index),
      ...withLength(Buffer.from(`f${String(rank).padStart(6, "0")}`)),
    ]),
);
const functionNames = [1, ...withLength([...leb128(names.length), ...names.flat()])];
appendFileSync(
  path,
  Buffer.from([0, ...withLength([...withLength(Buffer.from("name")), ...functionNames])]),
);
