// Gets parents, and opens links to them, while the player is still downloading. Only the origin's own page
// has this. The core later takes over the cards, and the tracker's reply. See journal 5152.

import { answersIn, decksOf } from "./early-cards.js";
import { Peers } from "./peers.js";
import { rtpSupport } from "./rtp.js";

/** As many as a newcomer is given parents. */
const CARDS = 12;
/**
 * A connection must be given its worker when it is made. This one keeps what it is given until it is
 * told where its code is. It first tries whether the page's policy would let it load that.
 */
const WAITING_WORKER = `importScripts(URL.createObjectURL(new Blob([],{type:"text/javascript"})));
const held=[];self.onmessage=self.onrtctransform=e=>{if(typeof e.data!="string")return held.push(e);
importScripts(e.data);for(e of held.splice(0))self["on"+e.type](e)}`;

const random = () => crypto.getRandomValues(new Uint8Array(16));

export class EarlyJoin {
  /** How many cards it has begun. Their ids count from zero. */
  cards = 0;
  /**
   * The request that showed them: its words' bytes, its times on the page's clock and the wall's, and its reply.
   * @type {{join: Uint8Array, nonce: Uint8Array, sent: number, wall: number, answered?: number, reply: Promise<unknown>} | undefined}
   */
  request;
  /** The core has come, or the player does not want this, so nothing more is begun. */
  isOver = false;
  peers;

  /** @param {import("./head-start.js").HeadStart} headStart */
  constructor(headStart) {
    const script = new Blob([WAITING_WORKER], { type: "text/javascript" });
    const worker = new Worker(URL.createObjectURL(script));
    worker.onerror = () => headStart.dropEarlyJoin();
    this.peers = new Peers(worker);
    this.#join(headStart).catch(() => {});
  }

  /** @param {import("./head-start.js").HeadStart} headStart */
  async #join({ posts, opening, expectsLease }) {
    if (!posts) return;
    const { peers } = this;
    const { authority } = posts;
    peers.stunServers = [authority.split("/")[0]];
    if (!expectsLease) {
      peers.findAddresses();
      peers.prepare();
    }
    // The time brings the broadcaster's policy on RTP.
    const hasAnswered = await posts.send(`time ${random()}`);
    // An opening needs the page's thread, and no parents yet.
    if (!hasAnswered || opening.hasBegun || posts.authority !== authority) return;
    await peers.prepare();
    if (this.isOver) return;
    const { rtpPolicy = "tested" } = opening;
    const hasRtp = rtpPolicy === "all" ? rtpSupport() !== "missing" : rtpSupport() === rtpPolicy;
    const cards = Array.from({ length: (this.cards = CARDS) }, (_, id) =>
      peers.connect(id, { gathers: true, streams: hasRtp ? [] : undefined, card: "parent" }),
    );
    const descriptions = await Promise.all(cards.map((it) => it.described));
    if (this.isOver || !descriptions.every(Boolean) || !peers.mayConnect) return;
    const [join, nonce, sent, wall] = [random(), random(), performance.now(), Date.now()];
    const decks = decksOf(descriptions, peers.addresses.changesPorts);
    const reply = posts.send(...decks, `join ${join}`, `time ${nonce}`);
    this.request = { join, nonce, sent, wall, reply };
    const answers = answersIn((await reply) ?? new Uint8Array());
    this.request.answered = performance.now();
    for (const { card, sdp, streams } of peers.mayConnect ? answers : []) {
      cards[card]?.accept(sdp, streams);
    }
  }
}
