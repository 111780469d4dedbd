// Fetches the first video under a lease, before the core has come. It shows nothing: all that it
// gets goes to `worker/opening.js` to be verified. See journal 1253.

import { fetchObject } from "./edge.js";

/** The origin's time is asked for again after each of these pauses, since a later answer must confirm the first. */
const TIME_PAUSES_MS = [70, 180, 600];
/** A page whose core has not come by then plays no further. */
export const LONGEST_OPENING_MS = 30_000;
/** The first byte of a datagram from the tracker itself, and not from a peer by way of it. */
const TRACKER_MESSAGE = 4;

/**
 * @typedef {{send(text: string): unknown}} Tracker
 * @typedef {(event: string, ...details: unknown[]) => void} Listener
 */

/**
 * @param {Tracker} tracker
 * @param {Uint8Array} nonce
 */
async function askTime(tracker, nonce) {
  tracker.send(`time ${nonce}`);
  // Timers that were set together would fire together in a busy page, and all get one answer.
  for (const pause of TIME_PAUSES_MS) {
    await new Promise((resolve) => setTimeout(resolve, pause));
    tracker.send(`time ${nonce}`);
  }
}

export class OpeningFetch {
  /**
   * "off" or "all", if the tracker has said that the broadcaster has chosen one of those.
   * @type {string | undefined}
   */
  rtpPolicy;
  #askedAt = performance.now();
  #fetches = 0;
  #servers;
  #signal;
  #listensUntil = 0;
  /**
   * The lease itself is the message after the text, and a fetch can fail sooner than that.
   * @type {Promise<void> | undefined}
   */
  #leaseTold;
  /** @type {(() => void) | undefined} */
  #onLeaseTold;
  /** @type {Parameters<Listener>[]} */
  #missed = [];
  /**
   * Is told of each event while there is no listener yet.
   * @type {Listener | undefined}
   */
  onNews;
  /** @type {Listener} */
  #tell = (...event) => {
    this.#missed.push(event);
    this.onNews?.(...event);
  };

  /**
   * @param {Record<string, string | undefined>} servers The addresses of the `edge`, the `origin` and the `standby`.
   * @param {AbortSignal} signal
   */
  constructor(servers, signal) {
    this.#servers = servers;
    this.#signal = signal;
  }

  get hasBegun() {
    return this.#listensUntil > 0;
  }

  /**
   * The listener hears of "ts", "begin", and then the calls for the core's `Opener`, missed ones first.
   * @param {Listener} listener
   */
  listen(listener) {
    this.#tell = listener;
    this.#missed.splice(0).forEach((event) => listener(...event));
  }

  /**
   * Takes the answer to the request for a lease.
   * @param {string} json
   * @param {Tracker} tracker
   */
  onText(json, tracker) {
    const { paths, isTs, server, offset, mostBytes, timeoutMs, rtp } = JSON.parse(json);
    this.rtpPolicy ??= rtp;
    if (isTs) this.#tell("ts");
    if (!paths?.length || this.hasBegun) return;
    this.begin(tracker);
    this.#leaseTold = new Promise((resolve) => (this.#onLeaseTold = resolve));
    for (const [nth, path] of paths.entries()) {
      this.fetch(server, path, nth === 0 ? offset : 0, mostBytes, timeoutMs);
    }
  }

  /**
   * There is a lease, or else a ticket for the worker to get one with.
   * @param {Tracker} tracker
   */
  begin(tracker) {
    const [nonce, now] = [crypto.getRandomValues(new Uint8Array(16)), performance.now()];
    this.#listensUntil = now + LONGEST_OPENING_MS;
    this.#tell("begin", this.#askedAt, now, Date.now(), nonce);
    askTime(tracker, nonce);
  }

  /** @param {Uint8Array} datagram */
  onDatagram(datagram) {
    const isWanted = datagram[0] === TRACKER_MESSAGE && performance.now() < this.#listensUntil;
    if (isWanted) this.#tell("onDatagram", datagram);
    this.#onLeaseTold?.();
  }

  /**
   * Fetches an object from `offset` on.
   * @param {string} server
   * @param {string} path
   * @param {number} offset
   * @param {number} mostBytes
   * @param {number} timeoutMs
   */
  async fetch(server, path, offset, mostBytes, timeoutMs) {
    // The slash is ours, so that no path can name another host.
    const [nth, url] = [this.#fetches++, `${this.#servers[server]}/${path.slice(1)}`];
    let seen = 0;
    /** @type {(bytes: Uint8Array, status: number) => void} */
    const onBytes = (bytes, status) => {
      // A server may ignore the range, and send all.
      this.#tell("onBytes", nth, bytes.subarray(status === 200 ? Math.max(0, offset - seen) : 0));
      seen += bytes.length;
    };
    const range = offset ? `bytes=${offset}-${mostBytes - 1}` : "";
    const [status] = await fetchObject(url, range, mostBytes, timeoutMs, this.#signal, onBytes);
    await this.#leaseTold;
    this.#tell("onFetched", nth, status);
  }
}
