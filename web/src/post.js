// A POST to a tracker, which carries datagrams each way. `docs/spec/browsers.md` has the format.

import { isHttps } from "./page-address.js";

/** @param {number} value */
export const twoBytes = (value) => [value >> 8, value & 255];

/** @param {string} text It is ASCII. */
export const bytesOf = (text) => Array.from(text, (it) => it.charCodeAt(0));

/**
 * A datagram, or a word of the page's, behind its length.
 * @param {string | Uint8Array | number[]} part
 */
export const framed = (part) => [
  ...twoBytes(part.length),
  ...(typeof part === "string" ? bytesOf(part) : part),
];

/** @param {Uint8Array} body A reply's. */
export function partsOf(body) {
  const parts = [];
  for (let end = 0; end < body.length;) {
    const start = end + 2;
    end = start + 256 * body[end] + body[end + 1];
    parts.push(body.subarray(start, end));
  }
  return parts;
}

/**
 * Resolves to the reply's body, or to nothing if the request has failed.
 * @param {string} authority With the stream's path, if it has one.
 * @param {Uint8Array} secret
 * @param {number} holdMs How long the tracker may wait for something to say.
 * @param {Iterable<number>} parts
 * @param {AbortSignal} signal
 */
export async function post(authority, secret, holdMs, parts, signal) {
  const body = Uint8Array.from([...secret, ...twoBytes(holdMs), ...parts]);
  try {
    const url = `${isHttps() ? "https" : "http"}://${authority}/signal`;
    // With no header of its own, it needs no preflight.
    const reply = await fetch(url, {
      method: "POST",
      body,
      signal,
      redirect: "error",
      referrer: "",
    });
    return reply.ok ? new Uint8Array(await reply.arrayBuffer()) : undefined;
  } catch {
    return undefined;
  }
}
