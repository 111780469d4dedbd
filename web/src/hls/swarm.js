// A swarm beside a site's own player: it is joined and left as the loader says. `index.d.ts` documents it.

// @ts-ignore: the bundler chooses the file.
import { readLoader } from "#core-source";
import { isMetered } from "../metered.js";
import { canRunCore, hasWebRtc } from "../support.js";
import { withTicket } from "../ticket.js";
import { Engine } from "./engine.js";
import { Membership } from "./membership.js";
import { readMirrors } from "./mirrors.js";

const REVIEW_MS = 100;

/**
 * @typedef {object} Player What is needed of hls.js or of Shaka Player.
 * @property {() => HTMLMediaElement | null | undefined} video
 * @property {() => number[]} bandwidths Those of its variant streams.
 * @property {() => void} detach
 */

export class PlayerSwarm {
  engine;
  #player;
  #options;
  /** @type {any} */
  #membership;
  /** What earlier memberships received and uploaded. */
  #past = { received: 0, uploaded: 0 };
  #totals = { fromSwarm: 0, fromCdn: 0 };
  /** @type {string | undefined} Why it will never join, if that is so. */
  #finalState = canRunCore() && hasWebRtc() ? undefined : "unsupported";
  /** @type {string | undefined} The address of the playlist that the player was first given. */
  #source;
  #timer;

  /**
   * @param {Player} player
   * @param {import("./index.d.ts").SwarmOptions} options
   */
  constructor(player, { link, ticket, maxUpload = Infinity, ...options }) {
    this.#player = player;
    this.#options = { ...options, link: withTicket(String(link).trim(), ticket), maxUpload };
    const read = this.#finalState ? () => Promise.reject(new Error("unsupported")) : readLoader;
    this.engine = new Engine(read, readMirrors(options.mirrors), Boolean(options.ignoreQuery));
    this.#timer = setInterval(() => this.#review(), REVIEW_MS);
  }

  get state() {
    return this.#finalState ?? this.#membership?.state ?? "idle";
  }

  get stats() {
    const {
      received = 0,
      forwarded = 0,
      parents = 0,
      children = 0,
    } = this.#membership?.stats ?? {};
    this.engine.call(({ fromSwarm, fromCdn }) => (this.#totals = { fromSwarm, fromCdn }));
    const [fromSwarm, fromCdn] = [
      this.#totals.fromSwarm,
      this.#totals.fromCdn + this.engine.unseenBytes,
    ];
    return {
      fromSwarm,
      fromCdn,
      saved: fromSwarm / (fromSwarm + fromCdn) || 0,
      received: this.#past.received + received,
      uploaded: this.#past.uploaded + forwarded,
      parents,
      children,
    };
  }

  get maxUpload() {
    return this.#options.maxUpload;
  }

  set maxUpload(rate) {
    this.#options.maxUpload = rate;
    if (this.#membership) this.#membership.maxUpload = rate;
  }

  destroy() {
    if (this.#finalState === "destroyed") return;
    this.#leave();
    this.#finalState = "destroyed";
    clearInterval(this.#timer);
    this.#player.detach();
    this.engine.close();
  }

  /**
   * The player was given the address `source`, and its playlist came from `url`, if that was seen.
   * @param {string} source
   * @param {string} [url]
   */
  onSource(source, url) {
    // A link is for one stream, and another stream's segments may have the same names.
    // Two streams' addresses may differ only in their hosts, or in their queries.
    const { href } = new URL(source, document.baseURI);
    if (href !== (this.#source ??= href)) return this.destroy();
    const known = this.#options.mediaRoot ?? url;
    const root = new URL(known ?? source, document.baseURI).href;
    this.engine.whenReady((core) => (known ? core.setRoot(root) : core.guessRoot(root)));
  }

  #review() {
    const { engine } = this;
    if (this.#membership?.isRefusedForGood) this.#finalState ??= this.#membership.state;
    if (engine.call((core) => core.hasMismatched)) this.#finalState ??= "mismatch";
    if (engine.hasFailed) this.#finalState ??= "no-core";
    const isAllowed = !this.#finalState && (!isMetered() || Boolean(this.#options.joinOnMetered));
    const video = this.#player.video();
    const isMoving = Boolean(video && !video.paused && video.readyState >= video.HAVE_FUTURE_DATA);
    const isPlaying = isMoving && engine.unseenDownloads.size === 0;
    const received = this.#membership?.stats.received ?? 0;
    if (!engine.call((core) => core.review(performance.now(), isAllowed, isPlaying, received)))
      return this.#leave();
    this.#membership ??= new Membership(this.#options, engine);
    const guess = Uint32Array.from(this.#player.bandwidths());
    this.#membership.follow(engine.call((core) => core.rendition(guess)));
  }

  #leave() {
    const { received, uploaded } = this.stats;
    this.#past = { received, uploaded };
    this.#membership?.leave();
    this.#membership = undefined;
  }
}
