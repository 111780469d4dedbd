// Old video from the origin's log: a lease on a few seconds, and then their objects. See docs/spec/rewind.md.

import { fetchObject } from "../edge.js";
import { isHttps } from "../page-address.js";

/**
 * @typedef {import("./generation.js").Generation} Generation
 * @typedef {{id: number, bitrate: number, height?: number}} Level
 * @typedef {{start: number, end: number, isOver: boolean, levels: Level[], heardAt: number}} Window
 * @typedef {{server: string, objects: [string, number][], deadline: number, hasBytes?: boolean}} Lease
 * @typedef {"whole" | "damaged" | "late" | "failed"} Outcome
 * @typedef {{generations: any[][], outcome: Outcome, last: string}} Fetched
 */

const MOST_LEASE_BYTES = 32_000;
const MOST_OBJECT_BYTES = 152_000;
const ASK_TIMEOUT_MS = 5000;
/** An origin that has not answered by then may have gone, and the other is asked too. */
const SECOND_ORIGIN_MS = 700;
/** Two whole copies of a broadcast end within this many seconds of each other. */
const SAME_END_S = 2;
const PARALLEL_FETCHES = 4;
const RETRY_MS = 300;
/** No reply may send a viewer to any other path. */
const OBJECT_PATH = /^\/rewind\/(\d+-[0-9a-f]+\/\d)\/(\d+)-(\d+)-[0-9a-f]+\.bin$/;

/** @param {number} ms */
export const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

/** There is no lease for now. The message is the state to show. */
export class Refused extends Error {}

export class Log {
  /**
   * What an origin last said that it has.
   * @type {Window | undefined}
   */
  window;
  #replayer;
  #session;
  #edge;
  /** The one that last granted a lease comes first. */
  #origins;
  /** Where an origin has said that the broadcast ended, unless it has resumed. */
  #finalEnd = 0;

  /**
   * @param {any} replayer The core's.
   * @param {{link: string}} session Its link has the present ticket.
   */
  constructor(replayer, session) {
    /** @type {string[]} */
    const [name, edge, ...origins] = replayer.servers().split(" ");
    this.#replayer = replayer;
    this.#session = session;
    this.#edge = edge;
    const scheme = isHttps() ? "https" : "http";
    this.#origins = origins.filter(Boolean).map((it) => `${scheme}://${it}${name && `/${name}`}`);
  }

  /**
   * @param {string} query
   * @param {AbortSignal} signal
   * @returns {Promise<Lease>}
   */
  async lease(query, signal) {
    const [first, second] = this.#origins;
    const attempts = [this.#ask(first, query, signal)];
    if (second) {
      const askSecond = () => this.#ask(second, query, signal);
      const patience = Promise.race([attempts[0], sleep(SECOND_ORIGIN_MS)]);
      attempts.push(patience.then((lease) => lease ?? askSecond(), askSecond));
    }
    return Promise.any(attempts).catch((/** @type {AggregateError} */ { errors }) => {
      throw errors.find((it) => it instanceof Refused) ?? new Refused("rewind-unreachable");
    });
  }

  /**
   * Begins to fetch all of a lease's objects, since it does not last.
   * @param {Lease} lease
   * @param {AbortSignal} signal
   */
  fetch(lease, signal) {
    /** @type {Promise<Fetched>[]} */
    const fetches = [];
    for (const object of lease.objects) {
      const turn = Promise.resolve(fetches.at(-PARALLEL_FETCHES));
      fetches.push(turn.then(() => this.#fetchObject(lease, object, signal)));
    }
    return fetches;
  }

  /**
   * @param {string} origin
   * @param {string} query
   * @param {AbortSignal} signal
   * @returns {Promise<Lease>}
   */
  async #ask(origin, query, signal) {
    signal.throwIfAborted();
    /** @type {Uint8Array} */
    const entropy = crypto.getRandomValues(new Uint8Array(32));
    const sealed = this.#replayer.prove(this.#session.link, query, entropy);
    const proof = Array.from(sealed, (byte) => byte.toString(16).padStart(2, "0")).join("");
    const [url, asked] = [`${origin}/rewind/lease?${query}&proof=${proof}`, performance.now()];
    const { status, body } = await get(url, MOST_LEASE_BYTES, ASK_TIMEOUT_MS, signal);
    if (status === 503) throw new Refused("rewind-full");
    const reply = JSON.parse(new TextDecoder().decode(body));
    if (/^(missing|invalid|expired|shared)$/.test(reply.ticket))
      throw new Refused(`ticket-${reply.ticket}`);
    /** @type {{objects: [string, number][], renditions: Level[]}} */
    const { objects, renditions } = reply;
    if (!objects.every(([path]) => OBJECT_PATH.test(path))) throw new Error("not a lease");
    const levels = renditions.map((it) => ({ ...it, height: it.height || undefined }));
    const [start, held] = [reply.start_ms / 1000, reply.end_ms / 1000];
    // An origin that is still copying must not pass its own end off for the broadcast's.
    const isShort = held < this.#finalEnd - SAME_END_S;
    if (isShort && objects.length === 0) throw new Error("the other origin has more");
    const end = isShort ? this.#finalEnd : held;
    if (!isShort) this.#finalEnd = reply.is_over ? end : 0;
    this.window = { start, end, isOver: reply.is_over, levels, heardAt: performance.now() };
    if (origin !== this.#origins[0]) this.#origins.reverse();
    const server = reply.from === "edge" && this.#edge ? this.#edge : origin;
    return { server, objects, deadline: asked + reply.lasts_ms };
  }

  /**
   * @param {Lease} lease
   * @param {[string, number]} object
   * @param {AbortSignal} signal
   * @returns {Promise<Fetched>}
   */
  async #fetchObject(lease, [path], signal) {
    const [{ server, deadline }, onBytes] = [lease, () => (lease.hasBytes = true)];
    const [, epoch, first, count] = OBJECT_PATH.exec(path) ?? [];
    /** @type {Fetched} */
    const fetched = { generations: [], outcome: "late", last: `${epoch}/${+first + +count - 1}` };
    while (performance.now() < deadline && !signal.aborted) {
      const left = deadline - performance.now();
      const { status, body } = await get(server + path, MOST_OBJECT_BYTES, left, signal, onBytes);
      if (status === 200) {
        // An edge could answer with other video that the origin has signed.
        const keep = (/** @type {any[]} */ ...[record, ...details]) =>
          details[0] === epoch &&
          details[1] === +first + fetched.generations.length &&
          fetched.generations.length < +count &&
          fetched.generations.push([record.slice(), ...details]);
        this.#replayer.verify(body, { keep });
        return { ...fetched, outcome: fetched.generations.length === +count ? "whole" : "damaged" };
      }
      // A server that has sent nothing at all is not merely slow.
      if (performance.now() < deadline - RETRY_MS || !lease.hasBytes) fetched.outcome = "failed";
      // Only a refusal is known to have cost the budget nothing.
      if (status !== 429 && status !== 503) break;
      await sleep(RETRY_MS * (0.5 + Math.random()));
    }
    return fetched;
  }
}

/**
 * @param {string} url
 * @param {number} mostBytes
 * @param {number} timeoutMs
 * @param {AbortSignal} signal
 * @param {() => void} [onBytes]
 */
async function get(url, mostBytes, timeoutMs, signal, onBytes) {
  const [status, body] = await fetchObject(url, undefined, mostBytes, timeoutMs, signal, onBytes);
  return /** @type {{status: number, body: Uint8Array}} */ ({ status, body });
}
