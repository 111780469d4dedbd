// The POSTs that a page makes to its first tracker before the core has come. The core is given every reply.

import { framed, partsOf, post } from "./post.js";

/** A part that begins with this byte, or a higher one, is text. */
const FIRST_OF_TEXT = 32;

export class EarlyPosts {
  #secret;
  #page;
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
   */
  constructor(authority, secret, page) {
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

  close() {
    this.#aborter.abort();
  }

  async #post() {
    const { signal } = this.#aborter;
    const body = await post(this.authority, this.#secret, 0, this.#waiting.splice(0), signal);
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
