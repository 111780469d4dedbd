// The player's markup, and the controls that concern only the video element.

import style from "./player.css";
import markup from "./player.html";
import { describeState } from "./strings.js";

export class View {
  #root;

  constructor(root) {
    root.innerHTML = markup;
    const sheet = new CSSStyleSheet();
    sheet.replaceSync(style);
    root.adoptedStyleSheets = [sheet];
    this.#root = root;
    this.video = this.part("video");
    this.#connectSound();
    this.part(".fullscreen").onclick = this.video.ondblclick = () => this.#toggleFullscreen();
  }

  part(selector) {
    return this.#root.querySelector(selector);
  }

  showState(state, detail) {
    const { mood, ...texts } = describeState(state, detail);
    this.part(".player").dataset.mood = mood;
    Object.entries(texts).forEach(([name, text]) => (this.part(`.${name}`).textContent = text));
    this.#showSound();
  }

  /** With no text, there is no upload to speak of. */
  showSharing(text) {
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
