// A page's peer connections, by the core's ids, and what they are all made with.

import { Addresses } from "./addresses.js";
import { Connection } from "./connection.js";
import { IceObserver } from "./ice.js";
import { Port } from "./port.js";
import { hasWebRtc } from "./support.js";

const CERTIFICATE_MS = 2000;
const CERTIFICATE = { name: "ECDSA", namedCurve: "P-256" };

/** One for all connections saves making one for each. A wrapper of `RTCPeerConnection` may have no way to. */
async function makeCertificates() {
  try {
    const patience = new Promise((resolve) => setTimeout(resolve, CERTIFICATE_MS));
    const made = await Promise.race([RTCPeerConnection.generateCertificate(CERTIFICATE), patience]);
    return made ? [made] : [];
  } catch {
    return [];
  }
}

export class Peers {
  /** @type {Map<number, Connection>} */
  connections = new Map();
  addresses = new Addresses();
  ice = new IceObserver((/** @type {string} */ event) => {
    if (event.endsWith("mapping")) this.addresses.askingHelps ||= event === "same-mapping";
    this.port.call("onPathEvent", event);
  });
  /**
   * The site's own STUN servers, if it has named any.
   * @type {string[] | undefined}
   */
  siteStun;
  /**
   * Otherwise our tracker is asked, and while that does not answer, another server too.
   * @type {string[]}
   */
  stunServers = [];
  /** Whether the viewer consents to peer connections. It is asked each time, since that can change. */
  usesPeers = () => true;
  /**
   * Takes each of the worker's calls.
   * @type {((method: string, ...details: unknown[]) => void) | undefined}
   */
  onCall;
  /** @type {RTCCertificate[]} */
  #certificates = [];
  /** @type {Promise<unknown> | undefined} */
  #prepared;
  /**
   * Calls are described in turn. Side by side, none of their offers would leave until all were made.
   * @type {Promise<unknown>}
   */
  #turn = Promise.resolve();

  /** @param {Worker} worker */
  constructor(worker) {
    this.port = new Port(worker, (/** @type {[string]} */ ...call) => this.onCall?.(...call));
    this.addresses.onAnswer = (host) => {
      this.port.call("onPathEvent", host.includes(":") ? "public-ipv6" : "public-ipv4");
      if (!this.siteStun) this.port.call("onStunAnswer");
    };
  }

  /** Resolves when connections can be made. */
  prepare() {
    return (this.#prepared ??= makeCertificates().then((made) => (this.#certificates = made)));
  }

  get mayConnect() {
    return this.usesPeers() && hasWebRtc();
  }

  /** With STUN servers. */
  get configuration() {
    const servers = new Set(this.stunServers.slice(0, this.addresses.doubtsServer ? 2 : 1));
    return /** @type {RTCConfiguration} */ ({
      certificates: this.#certificates,
      bundlePolicy: "max-bundle",
      // Before Chromium 72, descriptions are otherwise of another kind.
      sdpSemantics: "unified-plan",
      iceServers: [{ urls: this.siteStun ?? Array.from(servers, (it) => `stun:${it}`) }],
    });
  }

  async findAddresses() {
    if (this.mayConnect) await this.addresses.find(this.configuration).catch(() => {});
  }

  /**
   * @param {number} id
   * @param {{offer?: string, gathers: boolean, streams?: number[], card?: "parent" | "child"}} call
   */
  connect(id, call) {
    const { gathers, card } = call;
    const create = () => {
      // The worker may have asked for this before it heard that consent was withdrawn.
      if (!this.mayConnect) throw new Error("no peers are allowed");
      if (card && this.#certificates.length === 0) throw new Error("cards share a certificate");
      // A browser ignores checks from a connection's own STUN server, so the origin's never asks.
      const asks = gathers && this.addresses.asksEach;
      return new RTCPeerConnection({ ...this.configuration, ...(asks ? {} : { iceServers: [] }) });
    };
    const connection = new Connection(id, this.port);
    this.connections.set(id, connection);
    const describe = () => connection.describe(create, call, this);
    Promise.resolve(gathers && this.findAddresses()).then(() => {
      // Cards for parents are of no use until all are ready, and nothing else is under way then.
      if (card === "parent") describe();
      else this.#turn = this.#turn.then(describe);
    });
    return connection;
  }

  /** @param {number} id */
  hangUp(id) {
    this.connections.get(id)?.close();
    this.connections.delete(id);
  }

  close() {
    this.usesPeers = () => false;
    this.connections.forEach((it) => it.close());
    this.addresses.stop();
    Object.assign(this.port.worker, { onmessage: null, onerror: null }).terminate();
  }
}
