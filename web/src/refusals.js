// Keeps Firefox from learning that a server refuses WebSockets.
//
// It delays each new one by half as much again as the last that failed, up to a minute (RFC 6455, 7.2.3).
// A `fetch` has no such delay, so that is what asks whether the server is back. See journal 380.

/** This many failures cost under a second. */
const FREE_FAILURES = 2;
/** A site's policy or a proxy may forbid the `fetch` alone. So a socket is still tried, after a wait that doubles. */
const FIRST_WAIT_MS = 4000;
/** Firefox has forgotten a failure by then. */
const LONGEST_WAIT_MS = 128_000;
const TIMEOUT_MS = 4000;

/** By server: how many sockets in a row have failed to open, and when the last did. */
const failures = new Map();

export function noteFailure(authority) {
  const count = (failures.get(authority)?.count ?? 0) + 1;
  failures.set(authority, { count, at: performance.now() });
}

export const noteSuccess = (authority) => failures.delete(authority);

/** Whether to wait for `answers` before opening a socket. */
export function isInDoubt(authority) {
  const { count = 0, at } = failures.get(authority) ?? {};
  if (count < FREE_FAILURES || !navigator.userAgent.includes("Firefox/")) return false;
  const wait = Math.min(FIRST_WAIT_MS * 2 ** (count - FREE_FAILURES), LONGEST_WAIT_MS);
  return performance.now() - at < wait;
}

/** Whether the server at `url` is there. A page can read any answer of ours, but not a proxy's error. */
export function answers(url) {
  const request = { method: "HEAD", cache: "no-store", signal: AbortSignal.timeout(TIMEOUT_MS) };
  return fetch(url, request).then(Boolean, () => false);
}
