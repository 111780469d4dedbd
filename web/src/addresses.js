// This browser's public addresses. Most NATs leave a port as it is, and then one STUN exchange gives
// the address of every connection. Behind any other, each connection must ask. See journal 5150.

import { describeLocally } from "./local-description.js";

/** If no STUN server has answered by now, we make do with local addresses. */
const GATHERING_MS = 1000;
/** After a connection's first public address, those of its other interfaces are given this long to come. */
const OTHER_INTERFACES_MS = 100;
/** A STUN server that has left a connection without an address is doubted for this long. */
const DOUBT_MS = 30_000;
/** An older answer is still used, but the next connection has it checked. */
const FRESH_MS = 60_000;

/**
 * @typedef {object} Candidate
 * @property {string} priority It names the interface, whose address the browser may hide.
 * @property {string} host
 * @property {string} port
 * @typedef {{local: Candidate[], public: Candidate[]}} Gathered
 */

export class Addresses {
  /** The hosts of all the public addresses that we have had. */
  known = new Set();
  /** Whether our NAT changes ports. */
  asksEach = false;
  /**
   * What the last connection that asked was told, if its ports were kept.
   * @type {Gathered | undefined}
   */
  #model;
  #answeredAt = -Infinity;
  #doubtEnds = 0;
  /** @type {RTCPeerConnection | undefined} */
  #finder;
  /** @type {Promise<unknown> | undefined} */
  #finding;
  /**
   * Is told of each public address that a server gives.
   * @type {((host: string) => void) | undefined}
   */
  onAnswer;

  get doubtsServer() {
    return performance.now() < this.#doubtEnds;
  }

  /**
   * Resolves when it is known whether a new connection must ask, or when no answer has come in time.
   * @param {RTCConfiguration} configuration With STUN servers.
   */
  async find(configuration) {
    if (this.asksEach || performance.now() < this.#answeredAt + FRESH_MS) return;
    if (!this.#finding) {
      const peer = (this.#finder = new RTCPeerConnection(configuration));
      // It is left to hear an answer that comes late, and closed before it would ask again.
      setTimeout(() => peer === this.#finder && this.stop(), 2 * GATHERING_MS);
      peer.createDataChannel("");
      this.#finding = this.gather(peer, true);
      describeLocally(peer).catch(() => {});
    }
    if (!this.#model) await this.#finding;
  }

  /** Ends any search that `find` has begun. */
  stop() {
    this.#finder?.close();
    this.#finder = this.#finding = undefined;
  }

  /** We have changed network. */
  forget() {
    this.stop();
    this.known.clear();
    [this.asksEach, this.#model, this.#answeredAt] = [false, undefined, -Infinity];
  }

  /**
   * Resolves once `peer` has the addresses that it is likely to get.
   * @param {RTCPeerConnection} peer
   * @param {boolean} asks Whether it has STUN servers.
   * @returns {Promise<Gathered>}
   */
  gather(peer, asks) {
    /** @type {Gathered} */
    const found = { local: [], public: [] };
    return new Promise((resolve) => {
      const finish = () => resolve(found);
      setTimeout(() => {
        const isWaiting =
          peer.iceGatheringState === "gathering" && peer.signalingState !== "closed";
        if (asks && isWaiting && (found.public.length === 0 || this.doubtsServer))
          this.#doubtEnds = performance.now() + DOUBT_MS;
        finish();
      }, GATHERING_MS);
      peer.onicecandidate = ({ candidate }) => {
        if (!candidate?.candidate) return finish();
        const [, component, transport, priority, host, port, , type] =
          candidate.candidate.split(" ");
        // Firefox also gathers for RTCP, on ports that will not be used.
        if (!/udp/i.test(transport) || component !== "1") return;
        found[type === "host" ? "local" : "public"].push({ priority, host, port });
        if (!asks && found.local.length === this.#model?.local.length) finish();
        if (type === "host") return;
        this.#learn(found);
        this.onAnswer?.(host);
        setTimeout(finish, found.public.length < found.local.length ? OTHER_INTERFACES_MS : 0);
      };
    });
  }

  /**
   * The public addresses of a connection: those that it was told, or else those that it must have.
   * @param {Gathered} found
   */
  of(found) {
    const model = this.#model;
    if (found.public.length > 0 || !model) return found.public;
    return model.public.flatMap((seen) => {
      const base = model.local.find(({ port }) => port === seen.port);
      const own = found.local.find(({ priority }) => priority === base?.priority);
      return own ? [{ ...seen, port: own.port }] : [];
    });
  }

  /** @param {Gathered} found */
  #learn(found) {
    found.public.forEach(({ host }) => this.known.add(host));
    // A NAT that has changed one port is not trusted again for having kept another.
    this.asksEach ||= !found.public.every((it) => found.local.some(({ port }) => port === it.port));
    [this.#model, this.#answeredAt] = [this.asksEach ? undefined : found, performance.now()];
  }
}
