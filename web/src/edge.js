// Fetching the stream's objects, from an edge or from the origin. The core decides what and when.

const FAILED = [0, new Uint8Array()];

/** Resolves to the status and the body. The status is 0 if it failed, or took or brought too much. */
export async function fetchObject(url, range, mostBytes, timeoutMs, signal) {
  const aborter = new AbortController();
  const abort = () => aborter.abort();
  const timer = setTimeout(abort, timeoutMs);
  signal.addEventListener("abort", abort);
  try {
    // The browser's own cache would keep a corrupt copy, and write the whole stream to disk.
    const response = await fetch(url, {
      headers: range ? { Range: range } : {},
      cache: "no-store",
      credentials: "omit",
      // Or an edge could aim the whole audience at anyone, their own networks included.
      redirect: "error",
      referrerPolicy: "no-referrer",
      signal: aborter.signal,
    });
    const [body, reader] = [new Uint8Array(mostBytes), response.body.getReader()];
    for (let length = 0; ;) {
      const { done, value } = await reader.read();
      if (done) return [response.status, body.subarray(0, length)];
      // It throws if there is no room.
      body.set(value, length);
      length += value.length;
    }
  } catch {
    abort();
    return FAILED;
  } finally {
    clearTimeout(timer);
    signal.removeEventListener("abort", abort);
  }
}
