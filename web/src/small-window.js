// Keeps old video out of picture-in-picture, even if the page's scripts are held up. See journal 701.
//
// No style reaches that window, and only the page's thread can empty the video element. So the window
// is handed to a twin of the element, whose frames pass through a worker that can black them out.
// Where no twin can run, the window is forbidden. See journal 1042.

import { startWorker } from "./core.js";
import { Port } from "./port.js";

const FORBIDDING = "disablepictureinpicture";

/** Its root knows of an element in a shadow tree, and its document of one that is in no tree. */
const hasWindow = (video) =>
  [video.getRootNode(), video.ownerDocument].some((it) => it.pictureInPictureElement === video);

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
  /** The `PictureInPictureWindow` that the site was last told of. */
  #window;

  /** `secondsLeft(position)` says for how much longer the frame at that place on the timeline may be shown. */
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
    if (!this.#canMirror) this.#forbid(signal);
    // Keys may be set at any time, and no event tells of that.
    on("timeupdate", () => this.#canMirror || this.#forbid(signal));
  }

  get isOpen() {
    return this.showsElement || (this.#twin !== undefined && hasWindow(this.#twin));
  }

  /** Whether the window is open with no twin, so that nothing can black it out. */
  get showsElement() {
    return hasWindow(this.#video);
  }

  /** Chromium's window keeps the last frame even of an element that is empty. */
  close() {
    if (this.isOpen) this.#video.ownerDocument.exitPictureInPicture().catch(() => {});
  }

  /** No script can copy an encrypted frame. */
  get #canMirror() {
    return !this.#video.mediaKeys && Boolean(globalThis.MediaStreamTrackGenerator);
  }

  #forbid(signal) {
    this.close();
    if (this.#video.hasAttribute(FORBIDDING)) return;
    this.#video.setAttribute(FORBIDDING, "true");
    signal.addEventListener("abort", () => this.#video.removeAttribute(FORBIDDING));
  }

  #onEnter(event) {
    this.#window = event.pictureInPictureWindow;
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
    if (!this.#canMirror) return this.close();
    if (this.#twin) return;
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
      if (twin !== this.#twin) return;
      this.#isHandedOver &&= !this.isOpen;
      // Nothing could black out the element's own window.
      this.close();
      this.#end();
    }
  }

  /** The worker asks for each frame, since a hidden page's own timers are slowed. */
  #copyFrame(port) {
    if (this.#video.disablePictureInPicture) this.close();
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
    // Out of sight, this is the only way to know the frame's own age. See journal 703.
    const seconds = this.#secondsLeft(frame.timestamp / 1e6);
    if (isNew && port.transfer(frame, "show", seconds)) return;
    frame.close();
    port.call("show", seconds);
  }

  #end() {
    const isOwedEvent = this.#isHandedOver;
    this.#mirroring?.abort();
    [this.#twin, this.#isHandedOver] = [undefined, false];
    if (!isOwedEvent) return;
    const event = new Event("leavepictureinpicture", { bubbles: true });
    this.#video.dispatchEvent(Object.assign(event, { pictureInPictureWindow: this.#window }));
  }
}
