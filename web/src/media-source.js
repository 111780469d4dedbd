// Which kind of Media Source Extensions the browser has. An iPhone has only the managed kind.

export const mediaSourceClass = () => globalThis.MediaSource ?? globalThis.ManagedMediaSource;

const NEEDED = ["IntersectionObserver", "requestAnimationFrame"];

/** Without the others, a picture that has grown too old could not be taken off the screen. */
export const canPlay = () =>
  mediaSourceClass() !== undefined &&
  NEEDED.every((name) => globalThis[name]) &&
  "animate" in Element.prototype;

/** A managed source never opens on an element that offers AirPlay, so that is off until `signal`. */
export function prepare(video, signal) {
  if (globalThis.MediaSource || video.disableRemotePlayback) return;
  video.disableRemotePlayback = true;
  signal.addEventListener("abort", () => (video.disableRemotePlayback = false));
}
