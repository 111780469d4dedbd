// While a viewer has no picture, asks the link's origins whether there is any to be had.
//
// A swarm with no video looks full, blocked or slow from within. So every state passes through here
// last, and what the origins say comes before such a guess. See journal 1944.

import { NO_STREAM, OTHER_STREAM, askOrigins, keepAsking } from "./next-broadcast.js";
import { NOT_OVER, NO_POST, REMOVED, UNKNOWN_LINK } from "./strings.js";

/**
 * @typedef {import("./rewind/rewinder.js").Told} Told
 * @typedef {"not-started" | "interrupted" | "over" | "live" | "removed" | "unknown" | "wrong key"} Finding
 */

/** The states in which a picture is awaited, and those in which the swarm has given a reason for none. */
const WAITING = /^(waiting|unreachable|rewind-unreachable)$/;
const EXPLAINED = /^(queued|full|shed|too-slow|blocked|no-path|no-webrtc)$/;
/** A server that has just started may say for a moment that it has nothing of a stream. */
const REMOVAL_MS = 10_000;

/** @param {any} answer */
const hasNothing = (answer) =>
  answer === NO_STREAM || answer === OTHER_STREAM || (answer?.state === "over" && !answer.rewind);

/** @param {Finding | undefined} finding */
const isOffAir = (finding) => finding === "not-started" || finding === "interrupted";

export class AirWatch {
  #link;
  #isNamed;
  #onChange;
  /** @type {Finding | undefined} */
  #finding;
  /** @type {AbortController | undefined} */
  #asking;
  #signal;
  #state = "";
  #hasHadVideo = false;
  /** Some origin has had the stream. A name that none has ever had may only be mistyped. */
  #wasThere = false;
  #goneSince = Infinity;

  /**
   * @param {string} link
   * @param {(finding: Finding | undefined, wasOffAir: boolean) => void} onChange
   * @param {AbortSignal} signal
   */
  constructor(link, onChange, signal) {
    this.#link = link;
    this.#isNamed = /[?&]name=/.test(link);
    this.#onChange = onChange;
    this.#signal = signal;
    signal.addEventListener("abort", () => this.#asking?.abort());
  }

  /**
   * The state to show for a viewer who would otherwise be `told` this.
   * @param {Told} told
   * @param {{hasHadVideo: boolean, isOverdue: boolean, canRewind: boolean, isStale: boolean}} viewer One that `isOverdue` was let in a while ago.
   * @returns {Told}
   */
  decide(told, { hasHadVideo, isOverdue, canRewind, isStale }) {
    const [state] = told;
    if (this.#finding === "removed") return ["ended", REMOVED];
    [this.#state, this.#hasHadVideo] = [state, hasHadVideo];
    const isLate = state === "connecting" && isOverdue && !hasHadVideo;
    const lacksPicture = WAITING.test(state) || EXPLAINED.test(state) || isLate;
    // A plain origin's whole audience stalls at a takeover. It asks only once that would be over.
    const mayAsk = this.#isNamed || !hasHadVideo || canRewind || isStale;
    if (lacksPicture && mayAsk) this.#startAsking(isLate);
    // A refused viewer connects again and again, which is no news.
    else if (state !== "connecting") this.#stopAsking();
    if (this.#finding === "not-started" && !hasHadVideo) return ["not-started"];
    // Only a named stream's servers can tell a break from the end.
    if (isOffAir(this.#finding)) return ["interrupted", this.#isNamed ? NOT_OVER : undefined];
    if (state === "unreachable" && this.#finding === "unknown") return [state, UNKNOWN_LINK];
    return state === "unreachable" && this.#finding === "live" ? [state, NO_POST] : told;
  }

  /** @param {boolean} isUrgent */
  #startAsking(isUrgent) {
    if (this.#asking || this.#signal.aborted) return;
    const { signal } = (this.#asking = new AbortController());
    if (isUrgent) askOrigins(this.#link).then((answers) => signal.aborted || this.#note(answers));
    keepAsking(this.#link, signal, (/** @type {any[]} */ answers) => {
      this.#note(answers);
      // A queue for a live broadcast may be far larger than its audience.
      return { isRare: !WAITING.test(this.#state) && answers.some((it) => it?.state === "live") };
    });
  }

  #stopAsking() {
    this.#asking?.abort();
    this.#asking = this.#finding = undefined;
    this.#goneSince = Infinity;
  }

  /** @param {any[]} answers */
  #note(answers) {
    const ours = answers.filter((it) => it?.state);
    this.#wasThere ||= this.#hasHadVideo || ours.length > 0;
    const before = this.#finding;
    // An operator ends a named stream. A plain standby says the same if it is parted and loses its input.
    const over = ours.filter((it) => it.state === "over");
    const isOver = over.length > 0 && (this.#isNamed || over.length === ours.length);
    const isGone = this.#isNamed && this.#wasThere && answers.every(hasNothing);
    this.#goneSince = isGone ? Math.min(this.#goneSince, performance.now()) : Infinity;
    if (performance.now() - this.#goneSince > REMOVAL_MS) this.#finding = "removed";
    else if (isOver) this.#finding = "over";
    else if (!this.#hasHadVideo && answers.every((it) => it === OTHER_STREAM))
      this.#finding = "wrong key";
    else if (!this.#wasThere && answers.includes(NO_STREAM)) this.#finding = "unknown";
    else if (ours.length > 0 && ours.every((it) => it.state === "waiting for input"))
      this.#finding = ours.some((it) => it.has_begun) ? "interrupted" : "not-started";
    else this.#finding = ours.some((it) => it.state === "live") ? "live" : undefined;
    if (this.#finding !== before) this.#onChange(this.#finding, isOffAir(before));
  }
}
