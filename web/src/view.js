// The player's markup, and the controls that concern only the video element.

import style from "./player.css";
import markup from "./player.html";
import { describeState } from "./strings.js";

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

  constructor(root) {
    root.innerHTML = markup;
    addStyle(root);
    this.#root = root;
    this.video = this.part("video");
    this.video.onloadeddata = () => (this.part("canvas").hidden = true);
    this.#connectSound();
    this.part(".fullscreen").onclick = this.video.ondblclick = () => this.#toggleFullscreen();
  }

  part(selector) {
    return this.#root.querySelector(selector);
  }

  showState({ state, heading, explanation }) {
    const { mood, badge } = describeState(state);
    const texts = { badge, heading, explanation };
    this.part(".player").dataset.mood = mood;
    Object.entries(texts).forEach(([name, text]) => (this.part(`.${name}`).textContent = text));
    this.#showSound();
  }

  showStale(isStale) {
    this.part(".stage").classList.toggle("stale", isStale);
  }

  /** Leaves it up until the video has another. */
  keepLastFrame() {
    const [video, still] = [this.video, this.part("canvas")];
    if (video.readyState < video.HAVE_CURRENT_DATA || video.videoWidth === 0) return;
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

  #connectSound() {
    const { video } = this;
    const setMuted = (muted) => {
      video.muted = muted;
      this.part(".unmute").dataset.seen = "";
    };
    this.part(".mute").onclick = () => setMuted(!video.muted);
    this.part(".unmute").onclick = () => setMuted(false);
    this.part(".volume").oninput = ({ target }) => {
      video.volume = target.valueAsNumber;
      setMuted(false);
    };
    video.onvolumechange = () => this.#showSound();
  }

  #showSound() {
    const [{ muted }, offer] = [this.video, this.part(".unmute")];
    this.part(".mute").setAttribute("aria-pressed", muted);
    offer.hidden =
      !muted || "seen" in offer.dataset || this.part(".player").dataset.mood !== "live";
  }

  #toggleFullscreen() {
    const player = this.part(".player");
    if (this.#root.fullscreenElement) document.exitFullscreen();
    else if (player.requestFullscreen) player.requestFullscreen();
    // An iPhone lets only the video itself fill the screen.
    else this.video.webkitEnterFullscreen?.();
  }
}
