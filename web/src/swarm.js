// The protocol core, joined to the browser's connections, requests and clocks.

import init, { Tab } from "../core/core.js";
import { Timer } from "./timer.js";
import { Connection } from "./connection.js";
import { IceObserver } from "./ice.js";

const MODULE = new URL("swarmcast.wasm", document.currentScript?.src || location.href);
const REQUEST_TIMEOUT_MS = 3000;
/** If the wall clock gains this much on the page's, the machine has slept. */
const SLEEP_MS = 500;

let loading;

const SCHEME = location.protocol === "https:" ? "https" : "http";

/** Opens a connection to the link's origin while the core is still loading. */
function preconnect(link) {
  const [, authority] = /@([\w.:[\]-]+)/.exec(link) ?? [];
  if (!authority) return;
  const hint = { rel: "preconnect", href: `${SCHEME}://${authority}`, crossOrigin: "anonymous" };
  const element = document.head.appendChild(Object.assign(document.createElement("link"), hint));
  setTimeout(() => element.remove(), REQUEST_TIMEOUT_MS);
}

export class BadLink extends Error {}

/**
 * A member of one broadcast's swarm, until `signal` aborts.
 * `listener` has the methods of the core's `Host` that concern the video and the state.
 */
export class Swarm {
  /** Whether a tracker has ever replied, and whether a channel has ever opened. */
  reached = { tracker: false, peer: false };
  #tab;
  #timer;
  #signal;
  #configuration;
  #connections = new Map();
  // The core may be in the middle of a call of its own.
  #ice = new IceObserver((event) => queueMicrotask(() => this.#call("onPathEvent", event)));
  #clockGap = Infinity;

  static async join(options) {
    preconnect(options.link);
    loading ??= init({ module_or_path: MODULE }).catch((error) => {
      // The next player on the page tries the download again.
      loading = undefined;
      throw error;
    });
    const algorithm = { name: "ECDSA", namedCurve: "P-256" };
    const [certificate] = await Promise.all([
      RTCPeerConnection.generateCertificate(algorithm),
      loading,
    ]);
    options.signal.throwIfAborted();
    return new Swarm(options, certificate);
  }

  constructor({ link, stun, maxUpload, listener, signal }, certificate) {
    const host = {
      ...listener,
      connect: (...details) => this.#connect(...details),
      accept: (channel, answer) => this.#connections.get(channel).accept(answer),
      send: (channel, datagram) => this.#connections.get(channel).send(datagram),
      post: (request, authority, body) => this.#post(request, authority, body.slice()),
      hangUp: (channel) => {
        this.#connections.get(channel).close();
        this.#connections.delete(channel);
      },
    };
    const entropy = crypto.getRandomValues(new Uint8Array(32));
    try {
      this.#tab = new Tab(performance.now(), link, entropy, maxUpload, host);
    } catch (problem) {
      throw new BadLink(problem);
    }
    const [origin, ...trackers] = this.#tab.authorities();
    const builtIn = [origin, trackers[entropy[0] % trackers.length]].filter(Boolean);
    const urls = stun ?? builtIn.map((authority) => `stun:${authority}`);
    this.#configuration = { certificates: [certificate], iceServers: [{ urls }] };
    this.#signal = signal;
    this.#timer = new Timer(() => this.#call("onTimer"), signal);
    // This says goodbye, and leaves a fresh viewer in case the browser brings the page back.
    addEventListener("pagehide", () => this.#call("restart"), { signal });
    signal.addEventListener("abort", () => queueMicrotask(() => this.#leave()));
    this.#timer.fireBy(0);
  }

  /** In kbit/s; `undefined` for whatever the line can spare. */
  set maxUpload(kbps) {
    if (!this.#signal.aborted) this.#tab.setMaxUpload(kbps);
  }

  get stats() {
    if (this.#signal.aborted) return undefined;
    const stats = this.#tab.stats();
    const { received, forwarded, parents, children, uplink, lanes, lag } = stats;
    stats.free();
    return { received, forwarded, parents, children, uplink, lanes, lag };
  }

  #call(method, ...details) {
    if (this.#signal.aborted) return;
    // The page's clock may stop during sleep, and old video would then pass for new.
    const [before, wall, now] = [performance.now(), Date.now(), performance.now()];
    if (wall - now - this.#clockGap > SLEEP_MS) this.#tab.restart(now);
    this.#clockGap = wall - before;
    this.#tab[method](now, ...details);
    this.#timer.fireBy(this.#tab.nextTimer());
  }

  #connect(channel, offer, gathers) {
    const configuration = { ...this.#configuration, ...(gathers ? {} : { iceServers: [] }) };
    const listener = {
      described: (sdp) => this.#call("onDescribed", channel, sdp),
      datagram: (bytes) => this.#call("onDatagram", channel, bytes),
      closed: () => this.#call("onClosed", channel),
      open: () => {
        this.reached.peer = true;
        this.#call("onOpen", channel);
      },
    };
    this.#connections.set(channel, new Connection(configuration, offer, this.#ice, listener));
  }

  async #post(request, authority, body) {
    const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
    const reply = await fetch(`${SCHEME}://${authority}/signal`, { method: "POST", body, signal })
      .then((response) => (response.ok ? response.arrayBuffer() : undefined))
      .catch(() => undefined);
    this.reached.tracker ||= reply !== undefined;
    this.#call("onResponse", request, reply && new Uint8Array(reply));
  }

  #leave() {
    this.#tab.leave(performance.now());
    this.#connections.forEach((connection) => connection.close());
    this.#tab.free();
  }
}
