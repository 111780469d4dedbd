// Which kind of Media Source Extensions the browser has. An iPhone has only the managed kind.

export const mediaSourceClass = () => globalThis.MediaSource ?? globalThis.ManagedMediaSource;

/** Browsers differ in how they treat long frames and holes, and have no way to say so. */
export const isChromium = () => navigator.userAgent.includes("Chrome/");

export const canPlay = () => mediaSourceClass() !== undefined;

/** A managed source never opens on an element that offers AirPlay, so that is off until `signal`. */
export function prepare(video, signal) {
  if (globalThis.MediaSource || video.disableRemotePlayback) return;
  video.disableRemotePlayback = true;
  signal.addEventListener("abort", () => (video.disableRemotePlayback = false));
}
