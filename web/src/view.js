// The player's markup, and the controls that concern only the video element.

import { trusted } from "./content-policy.js";
import { keyOf } from "./keys.js";
import style from "./player.css";
import markup from "./player.html";
import { loadPreference, savePreference } from "./preferences.js";
import { describeState } from "./strings.js";

/** Each key presses one of the buttons, while the focus is in the player. */
const SHORTCUTS = { k: ".pause", " ": ".pause", m: ".mute", f: ".fullscreen" };
/** In full screen, the controls hide once they have been left alone for this long. */
const IDLE_MS = 3000;
const [VOLUME_KEY, MUTED_KEY] = ["swarmcast-volume", "swarmcast-muted"];

/** A constructed sheet needs no leave from a Content Security Policy, but Safari 15 has none. */
function addStyle(root, style) {
  if (!root.adoptedStyleSheets) {
    return root.append(Object.assign(document.createElement("style"), { textContent: style }));
  }
  const sheet = new CSSStyleSheet();
  sheet.replaceSync(style);
  root.adoptedStyleSheets = [...root.adoptedStyleSheets, sheet];
}

export class View {
  #root;
  #sharing;
  /** The swarm's latest `statechange`. */
  #change = { state: "idle" };
  /** The element that plays the site's own stream, while there is one. */
  #fallback;
  /** The last touch was to bring back hidden controls, and not to pause. */
  #isRevealing = false;
  /** The last single click was on a button. That may be gone by the second half of a double click. */
  #wasButtonPressed = false;
  /** The button that has the focus only because a pointer was used. */
  #clicked;
  /** Is called when the viewer asks for the swarm's video to play. */
  onPlay;

  constructor(root) {
    root.innerHTML = trusted("HTML", markup);
    addStyle(root, style);
    this.#root = root;
    this.video = this.part("video");
    this.video.onloadeddata = () => this.dropLastFrame();
    this.#connectPause();
    this.#connectSound();
    this.#connectFullscreen();
    this.part(".player").onkeydown = (event) => this.#onKey(event);
    this.part(".player").addEventListener("click", ({ target, detail: clicks }) => {
      if (clicks > 0 && target.closest("button")) this.#clicked = this.#root.activeElement;
    });
  }

  /** Gives the player the keys that are pressed while nothing on the page has the focus. */
  takePageKeys(signal) {
    const { body } = this.video.ownerDocument;
    const pass = (event) => {
      if (event.target !== body) return;
      const { key, code, altKey, ctrlKey, metaKey, shiftKey, repeat } = event;
      const details = { key, code, altKey, ctrlKey, metaKey, shiftKey, repeat, cancelable: true };
      const copy = new KeyboardEvent("keydown", details);
      if (!this.part(".player").dispatchEvent(copy)) event.preventDefault();
    };
    body.addEventListener("keydown", pass, { signal });
  }

  /** Starts without sound if the site asks for that, or if the viewer last chose it. */
  startMuted(isAsked) {
    this.video.muted = isAsked || loadPreference(MUTED_KEY) === "true";
  }

  part(selector) {
    return this.#root.querySelector(selector);
  }

  /** Puts more controls before the others. */
  extendBar(markup, style) {
    this.part(".bar").insertAdjacentHTML("afterbegin", trusted("HTML", markup));
    addStyle(this.#root, style);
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
    if (isStale) this.dropLastFrame();
  }

  /** Makes a second video element, which is shown from its first picture until `signal` aborts. */
  addFallback(signal) {
    const { muted, volume } = this.video;
    const video = (this.#fallback = this.video.cloneNode());
    video.removeAttribute("src");
    // Whoever has paused the swarm's video does not want another to start by itself.
    video.autoplay = !(this.video.paused && this.video.played.length > 0);
    Object.assign(video, { className: "fallback", muted, volume });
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
      if (this.showsFallback && video.paused && !video.ended) this.video.pause();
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
    // A hidden frame is too old, or has been shown before.
    if (getComputedStyle(video).opacity === "0") return;
    Object.assign(still, { width: video.videoWidth, height: video.videoHeight, hidden: false });
    still.getContext("2d").drawImage(video, 0, 0);
  }

  dropLastFrame() {
    this.part("canvas").hidden = true;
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
    const { ended, paused } = this.#fallback ?? {};
    const ofFallback = ended ? "ended" : paused ? "paused" : "live";
    const change = this.showsFallback ? { state: ofFallback } : this.#change;
    const { mood, badge, heading, explanation } = { ...describeState(change.state), ...change };
    const focused = this.#root.activeElement;
    Object.assign(this.part(".player").dataset, { mood, state: change.state });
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
      const video = fallback ?? this.video;
      if (this.#mood !== "live" && this.#mood !== "tap") return;
      // The mood follows the element only after a moment, and a second press may come sooner.
      if (!video.paused) video.pause();
      else if (fallback) fallback.play();
      else this.onPlay();
    };
    this.part(".pause").onclick = toggle;
    this.part(".stage").onclick = ({ target, detail: clicks }) => {
      if (clicks > 1 && this.#wasButtonPressed) return;
      const button = target.closest("button");
      this.#wasButtonPressed = Boolean(button);
      if (button ? button.matches(".start") : !this.#isRevealing) toggle();
    };
  }

  #connectFullscreen() {
    const [player, button] = [this.part(".player"), this.part(".fullscreen")];
    button.onclick = () => this.#toggleFullscreen();
    this.part(".stage").ondblclick = () => this.#wasButtonPressed || this.#toggleFullscreen();
    let timer;
    const wake = () => {
      player.classList.remove("idle");
      clearTimeout(timer);
      if (this.#root.fullscreenElement)
        timer = setTimeout(() => player.classList.add("idle"), IDLE_MS);
    };
    player.onpointerdown = ({ pointerType }) => {
      this.#isRevealing = pointerType === "touch" && player.classList.contains("idle");
    };
    player.onfullscreenchange = () => {
      const label = this.#root.fullscreenElement ? "Exit full screen" : "Full screen";
      button.setAttribute("aria-label", label);
    };
    for (const event of ["pointerdown", "pointermove", "keydown", "fullscreenchange"]) {
      player.addEventListener(event, wake);
    }
  }

  #connectSound() {
    const setSound = (settings) => {
      [this.video, this.#fallback].forEach((video) => video && Object.assign(video, settings));
      this.part(".unmute").dataset.seen = "";
      savePreference(VOLUME_KEY, `${this.video.volume}`);
      savePreference(MUTED_KEY, `${this.video.muted}`);
    };
    const remembered = parseFloat(loadPreference(VOLUME_KEY));
    if (remembered >= 0 && remembered <= 1) this.video.volume = remembered;
    // A narrow player has no slider, so its button must be able to undo a volume of 0.
    const unmute = () => setSound({ muted: false, volume: this.video.volume || 1 });
    this.part(".mute").onclick = () => (this.video.muted ? unmute() : setSound({ muted: true }));
    this.part(".unmute").onclick = () => {
      unmute();
      this.part(".mute").focus();
    };
    this.part(".volume").oninput = ({ target }) =>
      setSound({ volume: target.valueAsNumber, muted: target.valueAsNumber === 0 });
    this.video.onvolumechange = () => this.#showSound();
  }

  #showSound() {
    const [{ muted, volume }, offer] = [this.video, this.part(".unmute")];
    this.part(".mute").setAttribute("aria-pressed", muted);
    this.part(".volume").value = volume;
    this.part(".volume").setAttribute("aria-valuetext", `${Math.round(100 * volume)}%`);
    offer.hidden = !muted || "seen" in offer.dataset || this.#mood !== "live";
  }

  #onKey(event) {
    const [key, { target, altKey, ctrlKey, metaKey }] = [keyOf(event), event];
    if (key === "Tab") this.#clicked = undefined;
    // In a menu, a letter picks an entry. The space bar presses a button that the keyboard has reached.
    const takesKey = key === " " && target !== this.#clicked ? "select, button" : "select";
    if (altKey || ctrlKey || metaKey || target.matches(takesKey)) return;
    if (!SHORTCUTS[key]) return;
    event.preventDefault();
    if (!event.repeat) this.part(SHORTCUTS[key]).click();
  }

  #toggleFullscreen() {
    const player = this.part(".player");
    if (this.#root.fullscreenElement) document.exitFullscreen();
    else if (player.requestFullscreen) player.requestFullscreen();
    // An iPhone lets only the video itself fill the screen.
    else (this.showsFallback ? this.#fallback : this.video).webkitEnterFullscreen?.();
  }
}
