// Fetching the stream's objects, from an edge or from the origin. The core decides what and when.

const FAILED = [0, new Uint8Array()];
const REFUSED = [429, new Uint8Array()];
/** A server that has answered this lately is taken to be up. */
const UP_MS = 3_000;

export const EDGE_OPTIONS = {
  // The browser's own cache would keep a corrupt copy, and write the whole stream to disk.
  cache: "no-store",
  credentials: "omit",
  // Or an edge could aim the whole audience at anyone, their own networks included.
  redirect: "error",
  referrerPolicy: "no-referrer",
};

/** When each server last gave an answer that we could read. */
const answered = new Map();

/** Has one more connection to the server of `url` ready, which no hint to the browser can ask for. */
export const openConnection = (url, options) =>
  fetch(url, { ...options, method: "HEAD", cache: "no-store" }).catch(() => {});

/**
 * Resolves to the status and the body. The status is 0 if it failed, or took or brought too much.
 * What follows a `#` in `url` is the lease's permit, for the `Accept` header.
 * `onBytes`, if any, is given each piece of the body as it comes, and the status.
 */
export async function fetchObject(url, range, mostBytes, timeoutMs, signal, onBytes) {
  const aborter = new AbortController();
  const abort = () => aborter.abort();
  const timer = setTimeout(abort, timeoutMs);
  signal.addEventListener("abort", abort);
  let server, response;
  try {
    server = new URL(url).origin;
    const [address, permit] = String(url).split("#");
    response = await fetch(address, {
      headers: { ...(range && { Range: range }), ...(permit && { Accept: permit }) },
      ...EDGE_OPTIONS,
      signal: aborter.signal,
    });
    answered.set(server, performance.now());
    const [body, reader] = [new Uint8Array(mostBytes), response.body.getReader()];
    for (let length = 0; ;) {
      const { done, value } = await reader.read();
      if (done) return [response.status, body.subarray(0, length)];
      // It throws if there is no room.
      body.set(value, length);
      length += value.length;
      onBytes?.(value, response.status);
    }
  } catch {
    // A CDN's own refusal has no CORS header, so all that a page sees of it is a failure with no head.
    const isUp = performance.now() - answered.get(server) < UP_MS;
    const isRefusal = isUp && !response && !aborter.signal.aborted;
    abort();
    return isRefusal ? REFUSED : FAILED;
  } finally {
    clearTimeout(timer);
    signal.removeEventListener("abort", abort);
  }
}
