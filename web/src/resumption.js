// What an element has shown outlasts each session, so that the next one does not show it again.
//
// A session opens at a keyframe, which may be seconds before where the last one stopped. So the
// element is hidden and held still until it has been brought past that place. See journal 1933.

import { Stage } from "./rewind/stage.js";

/** Two sessions' estimates of the origin's clock may differ by this many seconds. */
const MARGIN_S = 0.25;
/** It goes on once it has this many seconds beyond the place. */
const IN_HAND_S = 0.4;
const STEP_MS = 20;

/**
 * The stream that each element last showed live, and when that frame left the origin, by the page's clock.
 * @type {WeakMap<HTMLVideoElement, {stream: string, time: number}>}
 */
const lastShown = new WeakMap();

/**
 * @param {import("./rewind/stage.js").Screen & {link: string}} session One that is just beginning.
 * @param {() => boolean} isAway Whether the viewer has chosen old video.
 */
export function resumeAfterShown(session, isAway) {
  const { video, player, signal, link } = session;
  const [stream, last] = [link.split("@")[0].toLowerCase(), lastShown.get(video)];
  const shown = last?.stream === stream ? last.time : -Infinity;
  signal.addEventListener("abort", () => {
    if (isAway() || player.delay === 0) return;
    const time = Math.max(shown, performance.now() / 1000 - player.delay);
    lastShown.set(video, { stream, time });
  });
  if (shown > -Infinity) holdUntil(shown + MARGIN_S, session, isAway);
}

/**
 * @param {number} time
 * @param {import("./rewind/stage.js").Screen} session
 * @param {() => boolean} isAway
 */
function holdUntil(time, session, isAway) {
  const [{ video, player, signal }, stage] = [session, new Stage(session)];
  const step = () => {
    const isPast = !video.seeking && player.timeAt(video.currentTime) >= time;
    const isNew = isPast && video.readyState >= video.HAVE_CURRENT_DATA;
    if (isAway() || isNew || (stage.bufferedUntil >= time + IN_HAND_S && stage.seek(time))) end();
    else stage.hide();
  };
  const end = () => {
    clearInterval(stepper);
    video.removeEventListener("ratechange", step);
    stage.reveal();
  };
  const stepper = setInterval(step, STEP_MS);
  // A new source, or the core, may set the element going.
  video.addEventListener("ratechange", step);
  signal.addEventListener("abort", end);
  stage.hide();
}
