// What a player does as it nears the limit on delay. Short of that, the core chooses its speed. All in seconds.

/** The limit on delay, until the origin has signed its own. */
export const USUAL_MAX_DELAY = 8;
/** This near to the usual limit a picture jumps ahead if it can, is hidden, and is removed. */
const MARGINS = { jump: 1, hide: 0.5, remove: 0.2 };
/** A shorter jump is not worth its hiccup. */
const LEAST_JUMP = 0.2;
/** A jump leaves at most this much in hand. */
const KEPT = 2.5;

/** The delay at which `action`, one of `MARGINS`, is due. A lower limit has narrower margins. */
export const delayFor = (action, maxDelay) =>
  maxDelay - MARGINS[action] * Math.min(1, maxDelay / USUAL_MAX_DELAY);

/** How far to jump ahead. A jump loses video, so only the limit on delay calls for one. */
export function jumpFor(delay, bufferLevel, maxDelay = USUAL_MAX_DELAY) {
  // What is in hand is part of the delay.
  const isBehind = Math.max(delay, bufferLevel) > delayFor("jump", maxDelay);
  const jump = isBehind ? Math.max(bufferLevel / 2, bufferLevel - KEPT) : 0;
  return jump < LEAST_JUMP ? 0 : jump;
}
