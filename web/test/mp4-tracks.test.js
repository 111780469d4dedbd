import assert from "node:assert/strict";
import { test } from "node:test";
import { lanesFor } from "../src/mp4-tracks.js";
import { pretendToBe } from "./rig/pretend.js";

const words = (...all) => Buffer.from(new Uint32Array(all).buffer).swap32();
const box = (name, ...parts) => {
  const body = Buffer.concat(parts);
  return Buffer.concat([words(body.length + 8), Buffer.from(name), body]);
};

/** A chunk of sound whose frames have these durations, and 100 bytes each. */
function chunk(durations) {
  const run = words(0x301, durations.length, 0, ...durations.flatMap((it) => [it, 100]));
  return box("moof", box("traf", box("tfhd", words(0, 2)), box("trun", run)));
}

function given(engine, durations) {
  pretendToBe(engine);
  const bytes = box("ftyp", Buffer.from("iso6\0\0\0\0iso6mp41"));
  const [, sound] = lanesFor({ bytes, type: 'video/mp4; codecs="avc1.64001f,mp4a.40.2"' });
  return Buffer.from(sound.pick(chunk(durations)));
}

test("Chromium is given a gap in the sound as a hole, and not as one long frame", () => {
  const durations = [1024, 132_300, 1100];
  assert.deepEqual(given("Chromium", durations), chunk([1024, 1024, 1100]));
  assert.deepEqual(given("Firefox", durations), chunk(durations));
});
