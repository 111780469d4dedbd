// Keeps old video out of picture-in-picture, even if the page's scripts are held up. See journal 701.
//
// No style reaches that window, and only the page's thread can empty the video element. So the window
// is handed to a twin of the element, whose frames pass through a worker that can black them out.

import { startWorker } from "./core.js";
import { Port } from "./port.js";

const hasWindow = (video) => video.getRootNode().pictureInPictureElement === video;

export class SmallWindow {
  #video;
  #workerUrl;
  #secondsLeft;
  #twin;
  /** Puts the twin and its worker away. */
  #mirroring;
  /** The twin has asked for the window, and the site has not been told that it has closed. */
  #isHandedOver = false;
  #lastTimestamp;

  /** `secondsLeft()` says for how much longer the element's frame may be shown. */
  constructor(video, workerUrl, secondsLeft, signal) {
    [this.#video, this.#workerUrl, this.#secondsLeft] = [video, workerUrl, secondsLeft];
    const on = (name, handler) => video.addEventListener(name, handler, { signal, capture: true });
    on("enterpictureinpicture", (event) => this.#onEnter(event));
    on("leavepictureinpicture", (event) => this.#onLeave(event));
    // The window may have been opened on the site's own video, before the player came.
    on("loadeddata", () => hasWindow(video) && this.#mirror());
    on("play", () => this.#twin?.play().catch(() => {}));
    signal.addEventListener("abort", () => {
      this.close();
      this.#end();
    });
  }

  get isOpen() {
    const { ownerDocument } = this.#video;
    return hasWindow(this.#video) || (ownerDocument.pictureInPictureElement ?? 0) === this.#twin;
  }

  /** Chromium's window keeps the last frame even of an element that is empty. */
  close() {
    if (this.isOpen) this.#video.ownerDocument.exitPictureInPicture().catch(() => {});
  }

  #onEnter(event) {
    if (!this.#isHandedOver) return this.#mirror();
    // A button that toggles the window has found that its element does not have it, and has asked again.
    event.stopImmediatePropagation();
    this.#isHandedOver = false;
    this.#end();
    this.close();
  }

  #onLeave(event) {
    if (this.#isHandedOver) event.stopImmediatePropagation();
    // It is too soon to tell whether the twin has it.
    if (event.isTrusted) setTimeout(() => this.isOpen || this.#end());
  }

  #mirror() {
    if (this.#twin || this.#video.mediaKeys || !globalThis.MediaStreamTrackGenerator) return;
    const { signal } = (this.#mirroring = new AbortController());
    const track = new MediaStreamTrackGenerator({ kind: "video" });
    const worker = startWorker(this.#workerUrl, signal);
    const port = new Port(worker, () => this.#copyFrame(port));
    port.transfer(track.writable, "mirror");
    const twin = (this.#twin = this.#video.ownerDocument.createElement("video"));
    Object.assign(twin, { muted: true, srcObject: new MediaStream([track]) });
    twin.addEventListener("pause", () => this.#video.pause(), { signal });
    twin.addEventListener("leavepictureinpicture", (event) => this.#onLeave(event), { signal });
    signal.addEventListener("abort", () => {
      worker.terminate();
      track.stop();
    });
    this.#handOver(twin);
  }

  async #handOver(twin) {
    try {
      await twin.play();
      if (twin !== this.#twin || !this.isOpen) return;
      this.#isHandedOver = true;
      await twin.requestPictureInPicture();
      if (twin !== this.#twin) await twin.ownerDocument.exitPictureInPicture();
    } catch {
      // The element keeps the window, if there still is one.
      if (twin !== this.#twin) return;
      this.#isHandedOver &&= !this.isOpen;
      this.#end();
    }
  }

  /** The worker asks for each frame, since a hidden page's own timers are slowed. */
  #copyFrame(port) {
    let frame;
    try {
      frame = new VideoFrame(this.#video);
    } catch {
      // The element is empty for now, or the stream has come to be encrypted.
      if (this.#video.mediaKeys && this.#isHandedOver) this.close();
      return port.call("show");
    }
    const isNew = frame.timestamp !== this.#lastTimestamp || !this.#isHandedOver;
    this.#lastTimestamp = frame.timestamp;
    if (isNew && port.transfer(frame, "show", this.#secondsLeft())) return;
    frame.close();
    port.call("show", this.#secondsLeft());
  }

  #end() {
    const isOwedEvent = this.#isHandedOver;
    this.#mirroring?.abort();
    [this.#twin, this.#isHandedOver] = [undefined, false];
    if (isOwedEvent)
      this.#video.dispatchEvent(new Event("leavepictureinpicture", { bubbles: true }));
  }
}
