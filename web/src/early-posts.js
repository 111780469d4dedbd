// The POSTs that a page makes to its first tracker before the core has come. The core is given every reply.

import { sleep } from "./player-files.js";
import { framed, partsOf, post } from "./post.js";

/** A part that begins with this byte, or a higher one, is text. */
const FIRST_OF_TEXT = 32;
/** The other origin has this long to answer. */
const OTHER_MS = 2000;

/** @param {Uint8Array | undefined} body Whether this is the reply of a server that broadcasts. */
const isActives = (body) => body && !new TextDecoder().decode(body).endsWith('{"standsBy":true}');

export class EarlyPosts {
  #secret;
  #page;
  /** The other origin, for as long as it may take the first one's place. */
  #other;
  #aborter = new AbortController();
  /** @type {number[]} */
  #waiting = [];
  /**
   * One POST at a time needs only one connection.
   * @type {Promise<Uint8Array | undefined>}
   */
  #turn = Promise.resolve(undefined);
  /** @type {(Uint8Array | undefined)[]} */
  #missed = [];
  /** @type {(body?: Uint8Array) => void} */
  #tell = (body) => void this.#missed.push(body);

  /**
   * @param {string} authority
   * @param {Uint8Array} secret
   * @param {{text(json: string): void, datagram(bytes: Uint8Array): void}} page Hears each part of a reply.
   * @param {string} [other] It is asked instead if the first POST fails, or reaches an origin that stands by.
   */
  constructor(authority, secret, page, other) {
    this.#other = other;
    this.authority = authority;
    this.#secret = secret;
    this.#page = page;
  }

  /**
   * Resolves to the reply that these `parts` get, if any.
   * @param {(string | Uint8Array | number[])[]} parts
   */
  send(...parts) {
    if (this.#waiting.length === 0) this.#turn = this.#turn.then(() => this.#post());
    this.#waiting.push(...parts.flatMap(framed));
    return this.#turn;
  }

  /** @param {(body?: Uint8Array) => void} listener Hears each reply or failure, and those that it has missed as one. */
  listen(listener) {
    this.#tell = listener;
    const missed = this.#missed.splice(0);
    const bytes = missed.flatMap((body) => [...(body ?? [])]);
    if (missed.length > 0) listener(missed[0] && Uint8Array.from(bytes));
  }

  /** The core takes over. Returns the server that all of these POSTs count as being to. */
  handOver() {
    this.#other = undefined;
    return this.authority;
  }

  close() {
    this.#aborter.abort();
  }

  async #post() {
    const { signal } = this.#aborter;
    const [parts, other] = [this.#waiting.splice(0), this.#other];
    const postTo = (/** @type {string} */ it) => post(it, this.#secret, 0, parts, signal);
    let body = await postTo(this.authority);
    if (other && this.#other && !isActives(body)) {
      const second = await Promise.race([postTo(other), sleep(OTHER_MS)]);
      if (this.#other && isActives(second)) [this.authority, body] = [other, second];
    }
    this.#other = undefined;
    // From then on the core decides when to try again.
    if (!body) this.close();
    for (const part of body ? partsOf(body) : []) {
      if (part[0] < FIRST_OF_TEXT) this.#page.datagram(part);
      else this.#page.text(new TextDecoder().decode(part));
    }
    this.#tell(body);
    return body;
  }
}
