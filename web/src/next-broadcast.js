// Before a broadcast has begun or after it has ended, finds out when its link is live.
//
// The answer is not signed, so it is only a reason to join again. The core verifies all that is played.

/** A quick restart is noticed quickly, and a page that is left open all night asks seldom. */
const PAUSE_MS = { least: 2000, most: 30_000 };
const PAUSE_PER_MS_WAITED = 0.1;
const TIMEOUT_MS = 5000;

/** The state of the origin at `authority`, if it answers and is that of `key`. */
async function askOrigin(authority, key) {
  const scheme = location.protocol === "https:" ? "https" : "http";
  const request = new AbortController();
  setTimeout(() => request.abort(), TIMEOUT_MS);
  try {
    const response = await fetch(`${scheme}://${authority}/status`, { signal: request.signal });
    const { state, stream } = await response.json();
    return key.toLowerCase().startsWith(stream) ? state : undefined;
  } catch {
    return undefined;
  }
}

function askOrigins(link) {
  const [, key, origin] = /(\w+)@([\w.:[\]-]+)/.exec(link);
  const [, standby] = /[?&]standby=([\w.:[\]-]+)/.exec(link) ?? [];
  return Promise.all([origin, standby].filter(Boolean).map((it) => askOrigin(it, key)));
}

/** Whether an origin of `link` answers, and none that does has any input. */
export async function lacksInput(link) {
  const states = (await askOrigins(link)).filter(Boolean);
  return states.length > 0 && states.every((it) => it === "waiting for input");
}

/** Calls `onLive` once the link's origin or its standby broadcasts again, unless `signal` aborts first. */
export function awaitNextBroadcast(link, signal, onLive) {
  const began = performance.now();
  let timer;
  const ask = async () => {
    const answers = await askOrigins(link);
    if (signal.aborted) return;
    if (answers.includes("live")) onLive();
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
