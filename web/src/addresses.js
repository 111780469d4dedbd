// This browser's public addresses. Most NATs leave a port as it is, and then one STUN exchange gives
// the address of every connection. Behind any other, each connection must ask, unless peers turn out to see
// yet other ports. See journals 5150 and 6250.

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
  changesPorts = false;
  /**
   * Whether any peer has seen a connection at the port that a server gave, once one has seen it at all.
   * @type {boolean | undefined}
   */
  askingHelps;
  /**
   * What the last connection that asked was told.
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

  /**
   * Whether a new connection must ask. A symmetric NAT gives each peer another port, so there one answer
   * is as good as any. It is still renewed, and that connection may show the verdict to be wrong.
   */
  get asksEach() {
    return this.changesPorts && !(this.askingHelps === false && this.#isFresh);
  }

  get #isFresh() {
    return performance.now() < this.#answeredAt + FRESH_MS;
  }

  get doubtsServer() {
    return performance.now() < this.#doubtEnds;
  }

  /**
   * Resolves when it is known whether a new connection must ask, or when no answer has come in time.
   * @param {RTCConfiguration} configuration With STUN servers.
   */
  async find(configuration) {
    if (this.changesPorts || this.#isFresh) return;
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
    [this.changesPorts, this.#answeredAt] = [false, -Infinity];
    this.askingHelps = this.#model = undefined;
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
   * Where the port cannot be known, it offers another connection's, since the host alone opens some filters.
   * @param {Gathered} found
   */
  of(found) {
    const model = this.#model;
    if (found.public.length > 0 || !model || this.asksEach) return found.public;
    return model.public.flatMap((seen) => {
      const base = model.local.find(({ port }) => port === seen.port);
      if (!base) return [seen];
      const own = found.local.find(({ priority }) => priority === base.priority);
      return own ? [{ ...seen, port: own.port }] : [];
    });
  }

  /** @param {Gathered} found */
  #learn(found) {
    found.public.forEach(({ host }) => this.known.add(host));
    // A NAT that has changed one port is not trusted again for having kept another.
    const isKept = (/** @type {Candidate} */ it) =>
      found.local.some(({ port }) => port === it.port);
    this.changesPorts ||= !found.public.every(isKept);
    [this.#model, this.#answeredAt] = [found, performance.now()];
  }
}
