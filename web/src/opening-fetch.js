// Fetches the first video under a lease, before the core has come. It shows nothing: all that it
// gets goes to `worker/opening.js` to be verified. See journal 1253.

import { fetchObject } from "./edge.js";

/** The origin's time is asked for again after each of these pauses, since a later answer must confirm the first. */
const TIME_PAUSES_MS = [70, 180, 600];
/** No answer to those is waited for any longer. */
const LISTENING_MS = 5000;

/**
 * @typedef {{send(text: string): void}} Socket
 * @typedef {(event: string, ...details: unknown[]) => void} Listener
 */

/**
 * @param {Socket} socket
 * @param {Uint8Array} nonce
 */
async function askTime(socket, nonce) {
  socket.send(`time ${nonce}`);
  // Timers that were set together would fire together in a busy page, and all get one answer.
  for (const pause of TIME_PAUSES_MS) {
    await new Promise((resolve) => setTimeout(resolve, pause));
    socket.send(`time ${nonce}`);
  }
}

export class OpeningFetch {
  #askedAt = performance.now();
  /**
   * The status and the body of each object that it has begun to fetch.
   * @type {ReturnType<typeof fetchObject>[]}
   */
  objects = [];
  #servers;
  #signal;
  #terms = { server: "", offset: 0, mostBytes: 0, timeoutMs: 0 };
  #listensUntil = 0;
  /** @type {Parameters<Listener>[]} */
  #missed = [];
  /** @type {Listener} */
  #tell = (...event) => void this.#missed.push(event);

  /**
   * @param {Record<string, string | undefined>} servers The addresses of the `edge` and the `origin`.
   * @param {AbortSignal} signal
   */
  constructor(servers, signal) {
    this.#servers = servers;
    this.#signal = signal;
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
   * Takes the answer to the request for a lease, which is in the socket's address.
   * @param {string} json
   * @param {Socket} socket
   */
  onText(json, socket) {
    const { paths, isTs, ...terms } = JSON.parse(json);
    if (isTs) this.#tell("ts");
    if (!paths?.length || !this.#servers[terms.server] || this.objects.length > 0) return;
    const [nonce, now] = [crypto.getRandomValues(new Uint8Array(16)), performance.now()];
    [this.#terms, this.#listensUntil] = [terms, now + LISTENING_MS];
    this.#tell("begin", this.#askedAt, now, Date.now(), nonce);
    askTime(socket, nonce);
    for (const path of paths) this.fetch(path);
  }

  /** @param {Uint8Array} datagram */
  onDatagram(datagram) {
    if (performance.now() < this.#listensUntil) this.#tell("onDatagram", datagram);
  }

  /** @param {string} path */
  fetch(path) {
    const [nth, { server, offset }] = [this.objects.length, this.#terms];
    // The slash is ours, so that no path can name another host.
    const url = `${this.#servers[server]}/${path.slice(1)}`;
    const object = this.#download(url, nth, nth === 0 ? offset : 0);
    object.then(([status]) => this.#tell("onFetched", nth, status));
    this.objects.push(object);
  }

  /**
   * Fetches an object from `offset` on, where the keyframe is, and then what comes before that.
   * @param {string} url
   * @param {number} nth
   * @param {number} offset
   * @returns {Promise<any[]>} The status and the whole body.
   */
  async #download(url, nth, offset) {
    const { mostBytes, timeoutMs } = this.#terms;
    let seen = 0;
    /** @type {(bytes: Uint8Array, status: number) => void} */
    const onBytes = (bytes, status) => {
      // A server may ignore the range, and send all.
      this.#tell("onBytes", nth, bytes.subarray(status === 200 ? Math.max(0, offset - seen) : 0));
      seen += bytes.length;
    };
    /** @type {(range: string, listener?: typeof onBytes) => Promise<any[]>} */
    const get = (range, listener) =>
      fetchObject(url, range, mostBytes, timeoutMs, this.#signal, listener);
    const [status, tail] = await get(offset ? `bytes=${offset}-${mostBytes - 1}` : "", onBytes);
    if (status !== 206) return [status, tail];
    const [headStatus, head] = await get(`bytes=0-${offset - 1}`);
    if (headStatus !== 206) return [headStatus, head];
    return [200, new Uint8Array(await new Blob([head, tail]).arrayBuffer())];
  }
}
