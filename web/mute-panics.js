// `mute-panics.js MODULE.wasm`: has each of Rust's ways to panic trap at once. They would trap anyway, after composing
// a message that a page has nowhere to print. `wasm-opt` then drops the composing. See journal 6200.

import { readFileSync, writeFileSync } from "node:fs";
import { bodiesOf, importCount, namesOf } from "./wasm-file.js";

/** Mangled names, in Rust's own library, of functions that never return. */
const PANIC =
  /(4core9panicking|(4core|5alloc).*(_fail|_failed|capacity_overflow|12handle_error|\d+panic_(already|for|on)_\w+)$)/;
const [NO_LOCALS, UNREACHABLE, END] = [0x00, 0x00, 0x0b];

const path = process.argv[2];
const module = readFileSync(path);
const [bodies, imported] = [bodiesOf(module), importCount(module)];
for (const { number, name } of namesOf(module)) {
  const body = bodies[number - imported];
  if (!PANIC.test(name) || body?.at(-2) !== UNREACHABLE) continue;
  body.fill(UNREACHABLE);
  [body[0], body[body.length - 1]] = [NO_LOCALS, END];
}
writeFileSync(path, module);
