// One viewing of one link: the swarm, the picture, and which state to show.

import { isStale } from "./catch-up.js";
import { Keys } from "./eme.js";
import { MsePlayer, canPlay } from "./mse-player.js";
import { Picture, PictureWatch } from "./picture.js";
import { QualityMenu } from "./quality.js";
import { Sharing } from "./sharing.js";
import { BadLink, Swarm } from "./swarm.js";
import { describeSharing } from "./strings.js";

const REFRESH_MS = 500;
const LOOK_MS = 100;
/** A player that cannot decode stays in the swarm for this long, so that the broadcaster hears of it. */
const LAST_REPORT_MS = 3000;
/** How long the picture may stand still, a tracker be silent, and no channel open, unremarked. */
const PATIENCE_MS = { picture: 2500, tracker: 6000, peer: 15000 };

export class Session {
  #view;
  #announce;
  #membership = new AbortController();
  #swarm;
  #player;
  #keys;
  #quality;
  #sharing;
  #began = performance.now();
  /** What the core last said, and when. */
  #standing = { state: "connecting", since: this.#began };
  #needsTap = false;
  #isFinished = false;
  #moved;
  #forwarded = [];
  #generations = { played: 0, skipped: 0 };

  /** Runs until `signal` aborts. `announce(state, detail)` may be called with no change. */
  constructor(view, options, announce, signal) {
    [this.#view, this.#announce] = [view, announce];
    const playerListener = {
      needsTap: () => (this.#needsTap = true),
      undecodable: () => this.#finish("no-video"),
    };
    this.#player = new MsePlayer(view.video, view.part("canvas"), playerListener, signal);
    this.#keys = new Keys(view.video, options, () => this.#finish("no-key"), signal);
    this.#sharing = new Sharing(view.part(".sharing select"), () => this.#applyLimit(), signal);
    const pin = () => this.#swarm && (this.#swarm.pinned = this.#quality.pinned);
    this.#quality = new QualityMenu(view.part(".quality"), pin, signal);
    view.part(".start").addEventListener("click", () => this.#player.resume(), { signal });
    for (const event of ["loadeddata", "timeupdate"]) {
      view.video.addEventListener(event, () => this.#notePicture(), { signal });
    }
    const refresher = setInterval(() => this.#refresh(), REFRESH_MS);
    const watch = new PictureWatch(view.video);
    const watcher = setInterval(() => this.#reportPicture(watch.look()), LOOK_MS);
    signal.addEventListener("abort", () => {
      [refresher, watcher].forEach(clearInterval);
      this.#isFinished = true;
      this.#membership.abort();
    });
    this.#refresh();
    this.#join(options);
  }

  get stats() {
    return { ...this.#swarm?.stats, ...this.#generations, delay: this.#player.delay };
  }

  async #join(options) {
    if (typeof RTCPeerConnection !== "function") return this.#finish("no-webrtc");
    if (!canPlay()) return this.#finish("no-video");
    const listener = {
      appendTs: (...media) => this.#player.appendTs(...media),
      appendInit: (bytes, type, keyIds) => {
        this.#keys.expect(type, keyIds);
        this.#player.appendInit(bytes, type);
      },
      appendChunk: (...media) => this.#player.appendChunk(...media),
      play: (delay) => {
        this.#generations.played += 1;
        this.#player.play(delay);
      },
      skip: (generations) => {
        this.#generations.skipped += generations;
        this.#player.skip();
      },
      setState: (state, detail) => queueMicrotask(() => this.#onState(state, detail)),
    };
    const { signal } = this.#membership;
    try {
      const maxUpload = this.#sharing.limit;
      this.#swarm = await Swarm.join({
        ...options,
        asked: this.#began,
        maxUpload,
        listener,
        signal,
      });
      this.#reportPicture(Picture.Still);
      this.#applyLimit();
    } catch (error) {
      if (error instanceof BadLink) this.#finish("bad-link", error.message);
      else if (!signal.aborted) this.#finish("no-core");
    }
  }

  #onState(state, detail) {
    if (/^(ticket|version)-/.test(state)) return this.#finish(state);
    // The end of a broadcast is still to be shown when the core has finished with it.
    if (state === "ended")
      return setTimeout(() => this.#finish(state), 1000 * this.#player.bufferLevel);
    this.#standing = { state, detail, since: performance.now() };
    this.#showState();
  }

  /** Nothing will change any more. */
  #finish(state, detail) {
    if (this.#isFinished) return;
    this.#isFinished = true;
    const isUndecodable = this.#swarm && (state === "no-video" || state === "no-key");
    if (isUndecodable) setTimeout(() => this.#membership.abort(), LAST_REPORT_MS);
    else this.#membership.abort();
    this.#view.showSharing("");
    this.#announce(state, detail);
  }

  #applyLimit() {
    if (this.#swarm) this.#swarm.maxUpload = this.#sharing.limit;
    this.#showSharing();
  }

  #notePicture() {
    const { readyState, HAVE_CURRENT_DATA, paused } = this.#view.video;
    if (readyState >= HAVE_CURRENT_DATA) this.#moved = performance.now();
    this.#needsTap &&= paused;
    this.#showState();
  }

  #reportPicture(seen) {
    const picture = this.#needsTap ? Picture.NeedsTap : seen;
    this.#swarm?.onPicture(this.#isFinished ? Picture.Undecodable : picture, this.#player.delay);
  }

  #refresh() {
    const sample = { at: performance.now(), bytes: this.#swarm?.stats?.forwarded ?? 0 };
    this.#quality.show(this.#swarm?.renditions ?? [], this.#swarm?.stats?.rendition);
    this.#forwarded = [sample, ...this.#forwarded.slice(0, 4)];
    this.#showSharing();
    this.#showState();
  }

  #showSharing() {
    if (this.#isFinished) return;
    const [latest, earliest] = [this.#forwarded[0], this.#forwarded.at(-1)];
    const rate =
      (8000 * Math.max(0, latest.bytes - earliest.bytes)) / (latest.at - earliest.at || 1);
    this.#view.showSharing(describeSharing(this.#sharing, this.#swarm?.stats.children ?? 0, rate));
  }

  #showState() {
    if (this.#isFinished) return;
    const { state, detail } = this.#standing;
    const isAdmitted = state === "connecting" || state === "live";
    this.#announce(...(isAdmitted ? [this.#diagnose()] : [state, detail]));
  }

  /** The state of a viewer that nobody has turned away. */
  #diagnose() {
    const now = performance.now();
    const reached = this.#swarm?.reached;
    if (this.#needsTap) return "tap";
    if (isStale(this.#player.delay)) return "waiting";
    if (this.#moved) return now - this.#moved < PATIENCE_MS.picture ? "live" : "waiting";
    if (!reached) return "connecting";
    if (!reached.tracker)
      return now - this.#began > PATIENCE_MS.tracker ? "unreachable" : "connecting";
    if (now - this.#standing.since < PATIENCE_MS.peer) return "connecting";
    return reached.peer ? "waiting" : "blocked";
  }
}
