import assert from "node:assert/strict";

/**
 * Marks the one assertion that shows a bug of audit/known-issues/ as expected to fail.
 * Any other error still fails the test, and so does the assertion once it holds.
 */
export function knownIssue(assertion) {
  const advice = "This no longer fails. Remove its mark, and its entry in audit/known-issues/.";
  assert.throws(assertion, assert.AssertionError, advice);
}
