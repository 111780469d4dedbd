// After a broadcast has ended, finds out when its link is live again.
//
// The answer is not signed, so it is only a reason to join again. The core verifies all that is played.

/** A quick restart is noticed quickly, and a page that is left open all night asks seldom. */
const PAUSE_MS = { least: 2000, most: 30_000 };
const PAUSE_PER_MS_WAITED = 0.1;
const TIMEOUT_MS = 5000;

async function isLive(authority, key) {
  const scheme = location.protocol === "https:" ? "https" : "http";
  const request = new AbortController();
  setTimeout(() => request.abort(), TIMEOUT_MS);
  try {
    const response = await fetch(`${scheme}://${authority}/status`, { signal: request.signal });
    const { state, stream } = await response.json();
    return state === "live" && key.toLowerCase().startsWith(stream);
  } catch {
    return false;
  }
}

/** Calls `onLive` once the link's origin or its standby broadcasts again, unless `signal` aborts first. */
export function awaitNextBroadcast(link, signal, onLive) {
  const [, key, origin] = /(\w+)@([\w.:[\]-]+)/.exec(link);
  const [, standby] = /[?&]standby=([\w.:[\]-]+)/.exec(link) ?? [];
  const [origins, began] = [[origin, standby].filter(Boolean), performance.now()];
  let timer;
  const ask = async () => {
    const answers = await Promise.all(origins.map((authority) => isLive(authority, key)));
    if (signal.aborted) return;
    if (answers.includes(true)) onLive();
    else askLater();
  };
  const askLater = () => {
    const wanted = (performance.now() - began) * PAUSE_PER_MS_WAITED;
    const pause = Math.min(Math.max(wanted, PAUSE_MS.least), PAUSE_MS.most);
    // A whole audience was told of the end at the same moment.
    timer = setTimeout(ask, pause * (0.5 + Math.random()));
  };
  signal.addEventListener("abort", () => clearTimeout(timer));
  askLater();
}
