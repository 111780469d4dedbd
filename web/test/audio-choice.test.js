import assert from "node:assert/strict";
import { test } from "node:test";
import { AudioChoice } from "../src/audio-choice.js";

/** The id after each step, which is a viewer's choice or the stream's languages. */
function idsAfter(...steps) {
  const choice = new AudioChoice();
  return steps.map((step) => {
    if (typeof step === "number") choice.choose(step);
    else choice.follow(step.split(" "));
    return choice.id;
  });
}

test("a language is kept when the tracks change places, whether or not it was chosen", () => {
  assert.deepEqual(idsAfter("ger fre eng", 1, "fre eng ger", 0, "ger fre eng"), [0, 1, 0, 0, 1]);
  assert.deepEqual(idsAfter("ger fre eng", "fre eng ger"), [0, 2]);
  assert.deepEqual(idsAfter(1, "ger", "ger fre", "fre ger"), [1, 1, 1, 0]);
});

test("one that goes away is taken up again when it comes back", () => {
  assert.deepEqual(idsAfter("ger fre", 1, "ger eng", 1, "fre ger eng"), [0, 1, 1, 1, 0]);
});

test("tracks that no language tells apart are kept by their place", () => {
  assert.deepEqual(idsAfter("eng eng", 1, "eng eng ger"), [0, 1, 1]);
  assert.deepEqual(idsAfter("und und", "eng und"), [0, 0]);
});
