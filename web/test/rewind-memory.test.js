import assert from "node:assert/strict";
import { test } from "node:test";
import { Memory } from "../src/rewind/memory.js";

/** Eight generations a second, with a keyframe in every second. They share one record of so many `bytes`. */
function watched(seconds, bytes, isMissed = () => false) {
  const [memory, record] = [new Memory(), new Uint8Array(bytes)];
  for (let seq = 0; seq < 8 * seconds; seq++) {
    if (!isMissed(seq)) memory.add([record, "1-a/0", seq, seq / 8, seq % 8 ? undefined : 1000]);
  }
  return memory;
}

test("memory holds five minutes, or 128 MB if that is less", () => {
  const span = ({ oldest, newest }) => Math.ceil(newest.date - oldest.date);
  assert.deepEqual([span(watched(900, 1000)), span(watched(900, 160_000))], [300, 100]);
});

test("what the viewer missed, or has forgotten, is left to the log", () => {
  const memory = watched(400, 10, (seq) => seq === 8 * 350 + 4);
  const starts = [1050, 1350.2, 1350.5, 1350.9, 1351].map((it) => memory.keyframeFor(it)?.date);
  assert.deepEqual(starts, [undefined, 1350, undefined, undefined, 1351]);
  const played = [memory.keyframeFor(1350)];
  while (memory.after(played.at(-1))) played.push(memory.after(played.at(-1)));
  assert.equal(played.length, 4);
});
