// The protocol core, joined to the browser's connections and clocks.

import { Tab } from "../core/core.js";
import { loadCore } from "./core.js";
import { Timer } from "./timer.js";
import { Connection } from "./connection.js";
import { fetchObject, preconnectEdge } from "./edge.js";
import { IceObserver } from "./ice.js";
import { Spares } from "./spares.js";
import { TrackerSocket } from "./tracker-socket.js";

/** If the wall clock gains this much on the page's, the machine has slept. */
const SLEEP_MS = 500;

export const hasWebRtc = () => typeof RTCPeerConnection === "function";

/** The core counts in kbit/s, and has no limit for `undefined`. */
const toKbps = (rate) => (!hasWebRtc() ? 0 : rate < 2 ** 40 ? Math.floor(rate / 1000) : undefined);

/** Opens a socket to the link's origin while the core is still loading. */
function preconnect({ link, signal }) {
  const [, authority] = /@([\w.:[\]-]+)/.exec(link) ?? [];
  const socket = authority && new TrackerSocket(authority);
  signal.addEventListener("abort", () => socket?.close());
  return socket;
}

/** The same methods, run once the core has returned: an exception must not unwind through it. */
function deferred(listener) {
  const copy = (it) => (it instanceof Uint8Array ? it.slice() : it);
  const defer =
    (method) =>
    (...details) =>
      queueMicrotask(method.bind(listener, ...details.map(copy)));
  return Object.fromEntries(Object.entries(listener).map(([name, it]) => [name, defer(it)]));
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
  #spares;
  /** By tracker, with the origin's first. */
  #sockets = [];
  #clockGap = Infinity;
  #calledAt;
  #began = performance.now();

  /** It begins once the listener is `ready`, which is a promise. */
  static async join(options, ready) {
    const early = preconnect(options);
    preconnectEdge(options.link, options.signal);
    const algorithm = { name: "ECDSA", namedCurve: "P-256" };
    const [certificate] = await Promise.all([
      hasWebRtc() && RTCPeerConnection.generateCertificate(algorithm),
      loadCore(),
      ready,
    ]);
    options.signal.throwIfAborted();
    return new Swarm(options, certificate, early);
  }

  constructor({ link, asked, stun, maxUpload, listener, signal }, certificate, early) {
    const setState = (state, detail) => {
      // With no parent to dial, we would never find out that we have IPv6.
      if (state === "no-path") this.#ice.findAddresses(this.#configuration).catch(() => {});
      listener.setState(state, detail);
    };
    const told = deferred({ ...listener, setState });
    const host = {
      ...told,
      // The page may be frozen in the middle of a call, and the core's delay is as of its start.
      play: (delay) => told.play(this.#calledAt / 1000 - delay),
      connect: (...details) => this.#connect(...details),
      accept: (channel, answer) => this.#connections.get(channel).accept(answer),
      send: (channel, datagram) => this.#connections.get(channel).send(datagram),
      addSpare: () => this.#spares.add(),
      dropSpare: () => this.#spares.take()?.close(),
      openSocket: (tracker, authority) => {
        const isEarly = early?.authority === authority;
        this.#openSocket(tracker, isEarly ? early : new TrackerSocket(authority));
        if (isEarly) early = undefined;
      },
      sendToTracker: (tracker, bytes) => this.#sockets[tracker].send(bytes),
      fetch: async (id, ...request) =>
        this.#call("onFetched", id, ...(await fetchObject(...request, signal))),
      closeSocket: (tracker) => this.#sockets[tracker].close(),
      hangUp: (channel) => {
        this.#connections.get(channel).close();
        this.#connections.delete(channel);
      },
    };
    const entropy = crypto.getRandomValues(new Uint8Array(32));
    try {
      this.#tab = new Tab(performance.now(), asked, link, entropy, toKbps(maxUpload), host);
    } catch (problem) {
      throw new BadLink(problem);
    }
    const [origin, ...trackers] = this.#tab.authorities();
    // A second server, the standby or a tracker, keeps connections coming if the origin is lost.
    const builtIn = [origin, trackers[entropy[0] % trackers.length]].filter(Boolean);
    const urls = stun ?? builtIn.map((authority) => `stun:${authority}`);
    this.#configuration = { certificates: [certificate], iceServers: [{ urls }] };
    this.#spares = new Spares(this.#configuration);
    this.#signal = signal;
    if (!hasWebRtc()) this.#tab.doWithoutChannels();
    this.#timer = new Timer(() => this.#call("onTimer"), signal);
    // This says goodbye, and leaves a fresh viewer in case the browser brings the page back.
    addEventListener("pagehide", () => this.#call("restart"), { signal });
    signal.addEventListener("abort", () => queueMicrotask(() => this.#leave()));
    this.#timer.fireBy(0);
  }

  /** In bit/s; `Infinity` for whatever the line can spare. */
  set maxUpload(rate) {
    if (!this.#signal.aborted) this.#tab.setMaxUpload(toKbps(rate));
  }

  /** A rendition's id; `undefined` to choose by the line and the swarm. */
  set pinned(rendition) {
    if (!this.#signal.aborted) this.#tab.pinRendition(rendition);
  }

  /** What is on the screen, and how many seconds that is behind the origin. */
  onPicture(picture, age) {
    if (!this.#signal.aborted) this.#tab.onPicture(performance.now(), picture, age);
  }

  /** Each with its `id` and `bitrate`, highest first. */
  get renditions() {
    const fields = this.#signal.aborted ? [] : this.#tab.renditions();
    const read = (_, nth) => ({ id: fields[2 * nth], bitrate: 1000 * fields[2 * nth + 1] });
    return Array.from({ length: fields.length / 2 }, read);
  }

  get stats() {
    if (this.#signal.aborted) return undefined;
    const stats = this.#tab.stats();
    const { received, fetched, forwarded, parents, children, uplink, lanes, lag, rendition } =
      stats;
    stats.free();
    const join = Array.from(this.#tab.joinTimes(), (ms) => this.#began + ms);
    return { received, fetched, forwarded, parents, children, uplink, lanes, lag, rendition, join };
  }

  #call(method, ...details) {
    if (this.#signal.aborted) return;
    // The page's clock may stop during sleep, and old video would then pass for new.
    const [before, wall, now] = [performance.now(), Date.now(), performance.now()];
    if (wall - now - this.#clockGap > SLEEP_MS) this.#tab.restart(now);
    [this.#clockGap, this.#calledAt] = [wall - before, now];
    this.#tab[method](now, ...details);
    this.#timer.fireBy(this.#tab.nextTimer());
  }

  #connect(channel, offer, gathers) {
    const configuration = { ...this.#configuration, ...(gathers ? {} : { iceServers: [] }) };
    // A browser ignores checks from a connection's own STUN server, so the origin gets no spare.
    const create = () => (gathers && this.#spares.take()) || new RTCPeerConnection(configuration);
    const listener = {
      described: (sdp) => this.#call("onDescribed", channel, sdp),
      datagram: (bytes) => this.#call("onDatagram", channel, bytes),
      closed: () => this.#call("onClosed", channel),
      open: () => {
        this.reached.peer = true;
        this.#call("onOpen", channel);
      },
    };
    this.#connections.set(channel, new Connection(create, { offer, gathers }, this.#ice, listener));
  }

  #openSocket(tracker, socket) {
    this.#sockets[tracker]?.close();
    this.#sockets[tracker] = socket;
    socket.listen({
      open: () => this.#call("onSocketOpen", tracker),
      closed: () => this.#call("onSocketClosed", tracker),
      datagram: (bytes) => {
        this.reached.tracker = true;
        this.#call("onSocketMessage", tracker, bytes);
      },
    });
  }

  #leave() {
    this.#tab.leave(performance.now());
    this.#connections.forEach((connection) => connection.close());
    this.#sockets.forEach((socket) => socket.close());
    this.#spares.close();
    this.#tab.free();
  }
}
