// Passes the page's frames on to picture-in-picture, and black ones once the last is too old.

/** The page is asked for its frame this often. */
const ASK_MS = 8;
/** A video element may hold a frame back until another has come, so black is written over and over. */
const BLACK_MS = 100;

export class Mirror {
  #writer;
  #port;
  #size;
  /** When the last frame is too old, by `performance.now()`. */
  #due = Infinity;

  constructor(writable, port) {
    [this.#writer, this.#port] = [writable.getWriter(), port];
    setInterval(() => performance.now() >= this.#due && this.#writeBlack(), BLACK_MS);
    port.call("next");
  }

  /** The picture is now `frame`, and may be shown for these `seconds`. What is left out stays as it was. */
  show(seconds, frame) {
    if (seconds !== undefined) this.#due = performance.now() + 1000 * seconds;
    if (frame)
      this.#size = { displayWidth: frame.displayWidth, displayHeight: frame.displayHeight };
    if (frame && seconds > 0) this.#write(frame, {});
    frame?.close();
    setTimeout(() => this.#port.call("next"), ASK_MS);
  }

  /** It is made from bytes, since a canvas would wait for the page's thread. */
  #writeBlack() {
    const layout = { format: "RGBX", codedWidth: 1, codedHeight: 1, ...this.#size };
    this.#write(Uint8Array.of(0, 0, 0, 255), layout);
  }

  #write(source, layout) {
    const timestamp = Math.round(1000 * performance.now());
    this.#writer.write(new VideoFrame(source, { ...layout, timestamp })).catch(() => {});
  }
}
