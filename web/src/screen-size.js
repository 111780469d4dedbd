// How large the picture is shown, so that the viewer takes no rendition that is sharper. See journal 1460.

/** On a phone, moving pictures look no sharper beyond this many pixels to each of CSS's. */
const MOST_DENSITY = 2;

/**
 * The pixels along the shorter side of the picture. It is `undefined` if that says nothing of the
 * screen: the element is not laid out, or may be taking its size from the video.
 * @param {HTMLVideoElement} video
 * @returns {number | undefined}
 */
export function shownSize({ clientWidth, clientHeight, videoWidth, videoHeight }) {
  if (clientWidth === videoWidth && clientHeight === videoHeight) return undefined;
  const scale = Math.min(clientWidth / videoWidth, clientHeight / videoHeight);
  const density = Math.min(devicePixelRatio, MOST_DENSITY);
  return Math.round(Math.min(videoWidth, videoHeight) * scale * density) || undefined;
}
