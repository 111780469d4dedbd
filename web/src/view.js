// The player's markup, and the controls that concern only the video element.

import { trusted } from "./content-policy.js";
import style from "./player.css";
import markup from "./player.html";
import { describeState } from "./strings.js";

/** Each key presses one of the buttons, while the focus is in the player. */
const SHORTCUTS = { k: ".pause", m: ".mute", f: ".fullscreen" };

/** A constructed sheet needs no leave from a Content Security Policy, but Safari 15 has none. */
function addStyle(root) {
  if (!root.adoptedStyleSheets) {
    return root.append(Object.assign(document.createElement("style"), { textContent: style }));
  }
  const sheet = new CSSStyleSheet();
  sheet.replaceSync(style);
  root.adoptedStyleSheets = [sheet];
}

export class View {
  #root;
  #sharing;
  /** The swarm's latest `statechange`. */
  #change = { state: "idle" };
  /** The element that plays the site's own stream, while there is one. */
  #fallback;
  /** Is called when the viewer asks for the swarm's video to play. */
  onPlay;

  constructor(root) {
    root.innerHTML = trusted("HTML", markup);
    addStyle(root);
    this.#root = root;
    this.video = this.part("video");
    this.video.onloadeddata = () => (this.part("canvas").hidden = true);
    this.#connectPause();
    this.#connectSound();
    this.part(".fullscreen").onclick = this.video.ondblclick = () => this.#toggleFullscreen();
    this.part(".player").onkeydown = (event) => this.#onKey(event);
  }

  part(selector) {
    return this.#root.querySelector(selector);
  }

  /** Whether the site's own stream is on screen, in place of the swarm's. */
  get showsFallback() {
    return this.#fallback?.dataset.shown !== undefined;
  }

  showState(change) {
    this.#change = change;
    this.#render();
  }

  showStale(isStale) {
    this.part(".stage").classList.toggle("stale", isStale);
    // The copy of the last frame is as old, and must not come back with the next picture.
    if (isStale) this.part("canvas").hidden = true;
  }

  /** Makes a second video element, which is shown from its first picture until `signal` aborts. */
  addFallback(signal) {
    const { muted, volume } = this.video;
    const video = (this.#fallback = this.video.cloneNode());
    video.removeAttribute("src");
    // Whoever has paused the swarm's video does not want another to start by itself.
    video.autoplay = !(this.video.paused && this.video.played.length > 0);
    Object.assign(video, {
      className: "fallback",
      muted,
      volume,
      ondblclick: this.video.ondblclick,
    });
    this.part("canvas").after(video);
    const show = async () => {
      if (video.autoplay) await this.#start(video);
      video.dataset.shown = "";
      this.#render();
    };
    video.addEventListener("loadeddata", show, { signal, once: true });
    for (const event of ["play", "pause"]) {
      video.addEventListener(event, () => this.#render(), { signal });
    }
    signal.addEventListener("abort", () => {
      if (this.showsFallback && video.paused) this.video.pause();
      video.remove();
      video.removeAttribute("src");
      video.load();
      this.#fallback = undefined;
      this.#render();
    });
    return video;
  }

  /** Leaves it up until the video has another. */
  keepLastFrame() {
    const [video, still] = [this.video, this.part("canvas")];
    if (video.readyState < video.HAVE_CURRENT_DATA || video.videoWidth === 0) return;
    if (this.part(".stage").classList.contains("stale")) return;
    Object.assign(still, { width: video.videoWidth, height: video.videoHeight, hidden: false });
    still.getContext("2d").drawImage(video, 0, 0);
  }

  /** With no text, there is no upload to speak of. */
  showSharing(text) {
    // Writing even the same text would have the page laid out and painted again.
    if (text === this.#sharing) return;
    this.#sharing = text;
    this.part(".sharing").hidden = !text;
    this.part(".uploading").textContent = text;
  }

  get #mood() {
    return this.part(".player").dataset.mood;
  }

  #render() {
    const ofFallback = this.#fallback?.paused ? "paused" : "live";
    const change = this.showsFallback ? { state: ofFallback } : this.#change;
    const { mood, badge, heading, explanation } = { ...describeState(change.state), ...change };
    const focused = this.#root.activeElement;
    this.part(".player").dataset.mood = mood;
    for (const [name, text] of Object.entries({ badge, heading, explanation })) {
      // A screen reader announces the notice whenever it is written to.
      const part = this.part(`.${name}`);
      if (part.textContent !== text) part.textContent = text;
    }
    const pause = this.part(".pause");
    pause.setAttribute("aria-label", mood === "tap" ? "Play" : "Pause");
    // Unlike `disabled`, this leaves the focus where it is.
    pause.setAttribute("aria-disabled", mood !== "tap" && mood !== "live");
    if (focused === this.part(".start") && mood !== "tap") pause.focus();
    this.#showSound();
  }

  /** A browser that allows no sound unasked may still allow the picture. */
  async #start(video) {
    try {
      await video.play();
    } catch ({ name }) {
      if (name !== "NotAllowedError" || video.muted) return;
      video.muted = this.video.muted = true;
      await this.#start(video);
    }
  }

  #connectPause() {
    const toggle = () => {
      const fallback = this.showsFallback ? this.#fallback : undefined;
      if (this.#mood === "live") (fallback ?? this.video).pause();
      else if (this.#mood === "tap") fallback ? fallback.play() : this.onPlay();
    };
    this.part(".pause").onclick = this.part(".start").onclick = toggle;
  }

  #connectSound() {
    const setSound = (settings) => {
      [this.video, this.#fallback].forEach((video) => video && Object.assign(video, settings));
      this.part(".unmute").dataset.seen = "";
    };
    this.part(".mute").onclick = () => setSound({ muted: !this.video.muted });
    this.part(".unmute").onclick = () => {
      setSound({ muted: false });
      this.part(".mute").focus();
    };
    this.part(".volume").oninput = ({ target }) =>
      setSound({ volume: target.valueAsNumber, muted: false });
    this.video.onvolumechange = () => this.#showSound();
  }

  #showSound() {
    const [{ muted, volume }, offer] = [this.video, this.part(".unmute")];
    this.part(".mute").setAttribute("aria-pressed", muted);
    this.part(".volume").setAttribute("aria-valuetext", `${Math.round(100 * volume)}%`);
    offer.hidden = !muted || "seen" in offer.dataset || this.#mood !== "live";
  }

  #onKey({ key, target, altKey, ctrlKey, metaKey }) {
    // In a menu, a letter picks an entry.
    if (altKey || ctrlKey || metaKey || target.matches("select")) return;
    if (Object.hasOwn(SHORTCUTS, key)) this.part(SHORTCUTS[key]).click();
  }

  #toggleFullscreen() {
    const player = this.part(".player");
    if (this.#root.fullscreenElement) document.exitFullscreen();
    else if (player.requestFullscreen) player.requestFullscreen();
    // An iPhone lets only the video itself fill the screen.
    else (this.showsFallback ? this.#fallback : this.video).webkitEnterFullscreen?.();
  }
}
