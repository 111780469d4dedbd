// What a page can do for its first picture before the core has come: call a tracker, get a
// lease, and fetch the first video.
// The origin's own page has a copy of this inside it, and so begins before any script has come.

import { EarlyPosts } from "./early-posts.js";
import { EDGE_OPTIONS, fetchObject, openConnection } from "./edge.js";
import { OpeningFetch } from "./opening-fetch.js";
import { isHttps } from "./page-address.js";
import { lacksTicket } from "./ticket.js";

/** The most bytes and milliseconds that the list of trackers may take. */
const LIST_LIMITS = [1280, 5000];

export class HeadStart {
  link;
  /** What the page shows to every tracker, which makes it the same viewer to each. */
  secret = crypto.getRandomValues(new Uint8Array(16));
  /** Its requests, if it has anything to ask. */
  posts;
  /** Whether they go to a separate tracker, and not to the origin. */
  isSeparate;
  /** The addresses of the link's `edge`, `origin` and `standby`. */
  servers;
  opening;
  /** When it asked for a lease, if it did. */
  askedAt;
  /** With an edge, a quick start is nearly always granted. */
  expectsLease;
  hasTicket;
  /**
   * What the origin's own page has begun towards parents.
   * @type {import("./early-join.js").EarlyJoin | undefined}
   */
  earlyJoin;
  /** The origin's list of trackers, once the edge has sent it, and a promise of that. The core verifies it. */
  trackerList;
  listFetched;
  #aborter = new AbortController();

  /** With no edge, it asks for a lease only if it `mayUseOrigin`. */
  constructor(link, mayUseOrigin) {
    this.link = link;
    const [origin, ...trackers] = /@([\w.:,[\]-]+)/.exec(link)?.[1].split(",") ?? [];
    const authority = trackers[Math.floor(Math.random() * trackers.length)] ?? origin;
    this.isSeparate = authority !== origin;
    const [, edge] = /[?&]edge=(https?:[^&]+?)\/?(&|$)/.exec(link) ?? [];
    const hasTicket = (this.hasTicket = /[?&]ticket=/.test(link));
    const mayAsk = (edge || mayUseOrigin) && !lacksTicket(link);
    this.expectsLease = Boolean(edge && mayAsk);
    const path = /[?&]name=([\w-]+)/.exec(link)?.[1].replace(/^/, "/") ?? "";
    const urlOf = (server) => server && `${isHttps() ? "https" : "http"}://${server}${path}`;
    const standby = /[?&]standby=([\w.:[\]-]+)/.exec(link)?.[1];
    const servers = (this.servers = { edge, origin: urlOf(origin), standby: urlOf(standby) });
    const opening = (this.opening = new OpeningFetch(servers, this.#aborter.signal));
    if (mayAsk && authority) {
      this.askedAt = performance.now();
      const page = {
        text: (json) => opening.onText(json, posts),
        datagram: (bytes) => opening.onDatagram(bytes),
      };
      const other = standby && !this.isSeparate ? standby + path : undefined;
      const posts = (this.posts = new EarlyPosts(authority + path, this.secret, page, other));
      // A ticket must be exchanged for a pass first, which the worker does.
      if (hasTicket) Promise.resolve(posts).then((it) => opening.begin(it));
      else posts.send("start");
    }
    if (!edge) return;
    const list = fetchObject(`${edge}/trackers`, "", ...LIST_LIMITS, this.#aborter.signal);
    this.listFetched = list.then(([, file]) => (this.trackerList = file));
    // With the list's, that makes one for each of the first objects.
    for (let nth = 0; nth < 2; nth++) openConnection(`${edge}/trackers`, EDGE_OPTIONS);
  }

  /** The one that the page has begun for `link`, or else a new one. */
  static for(link, mayUseOrigin) {
    const begun = globalThis.swarmcastHeadStart;
    delete globalThis.swarmcastHeadStart;
    if (begun?.link === link) return begun;
    begun?.close();
    return new HeadStart(link, mayUseOrigin);
  }

  close() {
    this.#aborter.abort();
    this.posts?.close();
    this.dropEarlyJoin();
  }

  dropEarlyJoin() {
    if (this.earlyJoin) Object.assign(this.earlyJoin, { isOver: true }).peers.close();
    this.earlyJoin = undefined;
  }
}
