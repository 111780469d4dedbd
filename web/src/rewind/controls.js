// The timeline, its buttons and its keys, in <swarmcast-player>. They use only the player's own API.

import { keyOf } from "../keys.js";
// @ts-ignore: the bundler gives its text.
import style from "./controls.css";
// @ts-ignore: and this one's.
import markup from "./controls.html";

const JUMP_S = 10;
/** The thumb's centre stops this many pixels short of the track's ends. */
const THUMB_RADIUS = 7;
/** @type {Record<string, string>} */
const KEYS = {
  ArrowLeft: ".back",
  j: ".back",
  ArrowRight: ".forward",
  l: ".forward",
  Home: ".to-start",
  End: ".to-live",
};
/** With no live picture to be had, the start is offered in the middle of the screen. */
const OFF_AIR = /^(ended|not-started|interrupted)$/;

/**
 * Such as "0:07" or "1:02:30".
 * @param {number} seconds
 */
export function spell(seconds) {
  const whole = Math.max(0, Math.round(seconds));
  const [hours, minutes] = [Math.floor(whole / 3600), Math.floor(whole / 60) % 60];
  const pad = (/** @type {number} */ it) => String(it).padStart(2, "0");
  return `${hours ? `${hours}:${pad(minutes)}` : minutes}:${pad(whole % 60)}`;
}

export class Controls {
  #view;
  #getPlayer;
  #slider;
  #isDragged = false;

  /**
   * @param {any} view The element's `View`.
   * @param {() => import("../index.js").Swarmcast | undefined} getPlayer It has another after each restart.
   */
  constructor(view, getPlayer) {
    this.#view = view;
    this.#getPlayer = getPlayer;
    view.extendBar(markup, style);
    view.part(".pause").after(view.part(".back"), view.part(".forward"));
    view.part(".notice").append(view.part(".watch-again"));
    view.part(".notice").before(view.part(".still"));
    this.#slider = view.part(".track input");
    view.part(".back").onclick = () => this.#jump(-JUMP_S);
    view.part(".forward").onclick = () => this.#jump(JUMP_S);
    view.part(".to-live").onclick = () => getPlayer()?.goLive();
    view.part(".to-start").onclick = view.part(".watch-again").onclick = () => {
      getPlayer()?.seek(0);
      getPlayer()?.play();
    };
    view.part(".player").addEventListener("keydown", this.#onKey.bind(this));
    this.#connectSlider();
  }

  /** Keeps the picture up while the element is brought to another. */
  keepFrame() {
    const [{ video }, still] = [this.#view, this.#view.part(".still")];
    const isStale = this.#view.part(".stage").classList.contains("stale");
    if (!/^(seeking|behind|replay|paused)$/.test(this.#getPlayer()?.state ?? "")) return;
    if (!still.hidden || isStale || video.readyState < video.HAVE_CURRENT_DATA) return;
    Object.assign(still, { width: video.videoWidth, height: video.videoHeight, hidden: false });
    still.getContext("2d").drawImage(video, 0, 0);
  }

  show() {
    const { timeline, state = "idle" } = this.#getPlayer() ?? {};
    const part = (/** @type {string} */ selector) => this.#view.part(selector);
    [".timeline", ".back", ".forward"].forEach((it) => (part(it).hidden = !timeline));
    part(".watch-again").hidden = !timeline || !OFF_AIR.test(state);
    part(".player").classList.toggle("seeking", state === "seeking");
    if (state !== "seeking") part(".still").hidden = true;
    if (!timeline) return;
    const { start, end, position, isLive, isOver } = timeline;
    this.#write(".watch-again", isOver ? "Watch the replay" : "Watch from the start");
    this.#write(".to-live span", isLive ? "Live" : "Go live");
    part(".to-live").hidden = isOver;
    [".to-live", ".forward"].forEach((it) => part(it).setAttribute("aria-disabled", isLive));
    const words = this.#describe(position);
    this.#write(".clock", isOver ? `${words} / ${spell(end - start)}` : isLive ? "" : words);
    if (this.#isDragged) return;
    Object.assign(this.#slider, { max: end - start, value: position - start });
    const spoken = isOver ? words : isLive ? "Live" : `${spell(end - position)} behind live`;
    this.#slider.setAttribute("aria-valuetext", spoken);
    this.#fill();
  }

  #connectSlider() {
    const slider = this.#slider;
    const setDragged = (/** @type {boolean} */ isDragged) =>
      slider.parentNode.classList.toggle("dragged", (this.#isDragged = isDragged));
    slider.oninput = () => {
      setDragged(true);
      this.#fill();
      this.#showTip(slider.value / slider.max);
    };
    slider.onchange = () => {
      const [player, offset] = [this.#getPlayer(), slider.valueAsNumber];
      setDragged(false);
      // The broadcast has gone on while the thumb was held at its end.
      player?.seek(offset >= slider.max - 0.01 ? Infinity : (player.timeline?.start ?? 0) + offset);
      this.show();
    };
    // A thumb that is let go where it was taken makes no `change`.
    slider.onpointerup = slider.onpointercancel = () => setTimeout(() => setDragged(false));
    slider.onpointermove = (/** @type {PointerEvent} */ { offsetX }) =>
      this.#isDragged ||
      this.#showTip((offsetX - THUMB_RADIUS) / (slider.clientWidth - 2 * THUMB_RADIUS));
  }

  #fill() {
    this.#slider.style.setProperty("--played", along(this.#slider.value / this.#slider.max));
  }

  /** @param {number} share */
  #showTip(share) {
    const { start = 0, end = 0 } = this.#getPlayer()?.timeline ?? {};
    this.#write(".tip", this.#describe(start + (end - start) * clamp(share)));
    this.#view.part(".tip").style.left = along(share);
  }

  /** @param {number} date */
  #describe(date) {
    const { start = 0, end = 0, isOver = false } = this.#getPlayer()?.timeline ?? {};
    return isOver ? spell(date - start) : `−${spell(end - date)}`;
  }

  /**
   * Writing even the same text would have the page laid out again.
   * @param {string} selector
   * @param {string} text
   */
  #write(selector, text) {
    const part = this.#view.part(selector);
    if (part.textContent !== text) part.textContent = text;
  }

  /** @param {number} seconds */
  #jump(seconds) {
    const player = this.#getPlayer();
    if (player?.timeline) player.seek(player.timeline.position + seconds);
    this.show();
  }

  /** @param {KeyboardEvent} event */
  #onKey(event) {
    const [key, { altKey, ctrlKey, metaKey }] = [keyOf(event), event];
    const isTaken = /** @type {Element} */ (event.target).matches("select, .volume");
    if (altKey || ctrlKey || metaKey || isTaken || !KEYS[key]) return;
    if (!this.#getPlayer()?.timeline) return;
    event.preventDefault();
    this.#view.part(KEYS[key]).click();
  }
}

/** @param {number} share */
const clamp = (share) => (share < 1 ? Math.max(0, share) : 1);

/**
 * Where the thumb's centre is, so far along the track.
 * @param {number} share
 */
const along = (share) =>
  `calc(${THUMB_RADIUS}px + (100% - ${2 * THUMB_RADIUS}px) * ${clamp(share)})`;
