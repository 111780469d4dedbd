// What a page can do for its first picture before the core has come: open a socket to a tracker, get
// a lease, and fetch the first video from the edge. The core verifies that video like any other.
// The origin's own page has a copy of this inside it, and so begins before any script has come.

import { fetchObject } from "./edge.js";
import { TrackerSocket } from "./tracker-socket.js";

/** The most bytes and milliseconds that the list of trackers may take. */
const LIST_LIMITS = [1280, 5000];

export class HeadStart {
  link;
  /** What the page shows to every tracker, which makes it the same viewer to each. */
  secret = crypto.getRandomValues(new Uint8Array(16));
  socket;
  /** When it asked for a lease, if it did. */
  askedAt;
  /** A promise of the status and the body of each object that the origin named. */
  objects = [];
  /** The origin's list of trackers, once the edge has sent it, and a promise of that. The core verifies it. */
  trackerList;
  listFetched;
  #isTakenOver = false;
  #aborter = new AbortController();
  #hint;

  constructor(link) {
    this.link = link;
    const [origin, ...trackers] = /@([\w.:,[\]-]+)/.exec(link)?.[1].split(",") ?? [];
    const authority = trackers[Math.floor(Math.random() * trackers.length)] ?? origin;
    const [, edge] = /[?&]edge=(https?:[^&]+?)\/?(&|$)/.exec(link) ?? [];
    // A ticket must be exchanged for a pass first, which takes the core.
    const mayAsk = edge && !/[?&](paid|ticket=)/.test(link);
    const open = () => {
      if (!mayAsk || this.#isTakenOver) return;
      this.askedAt = performance.now();
      this.socket.send("start");
    };
    const text = (json) => {
      const { paths, mostBytes, timeoutMs } = JSON.parse(json);
      const { signal } = this.#aborter;
      this.objects = paths.map((it) => fetchObject(edge + it, "", mostBytes, timeoutMs, signal));
    };
    const path = /[?&]name=([\w-]+)/.exec(link)?.[1].replace(/^/, "/") ?? "";
    this.socket = authority && new TrackerSocket(authority + path, this.secret, { open, text });
    if (!edge) return;
    const list = fetchObject(`${edge}/trackers`, "", ...LIST_LIMITS, this.#aborter.signal);
    this.listFetched = list.then(([, file]) => (this.trackerList = file));
    const hint = { rel: "preconnect", href: edge, crossOrigin: "anonymous" };
    this.#hint = document.head.appendChild(Object.assign(document.createElement("link"), hint));
  }

  /** The one that the page has begun for `link`, or else a new one. */
  static for(link) {
    const begun = globalThis.swarmcastHeadStart;
    delete globalThis.swarmcastHeadStart;
    if (begun?.link === link) return begun;
    begun?.close();
    return new HeadStart(link);
  }

  /** The core has come, and asks for whatever has not been asked for. Returns `askedAt`. */
  takeOver() {
    this.#isTakenOver = true;
    return this.askedAt;
  }

  close() {
    this.#aborter.abort();
    this.#hint?.remove();
    this.socket?.close();
  }
}
