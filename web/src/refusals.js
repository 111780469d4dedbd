// Keeps the browser from learning that a server refuses WebSockets.
//
// Firefox delays each new one by half as much again as the last that failed, up to a minute (RFC 6455, 7.2.3).
// Chromium delays each by up to 5 s, once 16 have failed in the last two to four minutes.
// A `fetch` has no such delay, so that is what asks whether the server is back. See journals 380 and 601.

import { isFirefox } from "./engine.js";

/** This many failures cost under a second. */
const FREE_FAILURES = 2;
/** A proxy may forbid the `fetch` alone. So a socket is still tried, after a wait that doubles. */
const FIRST_WAIT_MS = 4000;
/** Firefox has forgotten a failure by then, and Chromium counts too few to delay a socket by a second. */
const LONGEST_WAIT_MS = { firefox: 128_000, others: 32_000 };
const TIMEOUT_MS = 4000;

/** By server: how many sockets in a row have failed to open, and when the last did. */
const failures = new Map();
/** The addresses that the page's Content Security Policy has refused it. */
const forbidden = new Set();

function noteViolation({ disposition, blockedURI }) {
  if (disposition === "enforce" && blockedURI.endsWith("/status")) forbidden.add(blockedURI);
}

export function noteFailure(authority) {
  const count = (failures.get(authority)?.count ?? 0) + 1;
  failures.set(authority, { count, at: performance.now() });
}

export const noteSuccess = (authority) => failures.delete(authority);

/** Whether to wait for `answers(url)` before opening a socket. */
export function isInDoubt(authority, url) {
  const { count = 0, at } = failures.get(authority) ?? {};
  if (count < FREE_FAILURES || forbidden.has(new URL(url).href)) return false;
  const longest = LONGEST_WAIT_MS[isFirefox() ? "firefox" : "others"];
  return performance.now() - at < Math.min(FIRST_WAIT_MS * 2 ** (count - FREE_FAILURES), longest);
}

/** Whether the server at `url` is there. A page can read any answer of ours, but not a proxy's error. */
export function answers(url) {
  document.addEventListener("securitypolicyviolation", noteViolation);
  const request = { method: "HEAD", cache: "no-store", signal: AbortSignal.timeout(TIMEOUT_MS) };
  return fetch(url, request).then(Boolean, () => false);
}
