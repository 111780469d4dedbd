// How fast to play, so as to have video in hand and yet never be far behind. All in seconds.

/** The least in hand is kept within this range, which rides out the loss of a parent or two. */
const BUFFER_LEVEL = { least: 1.5, most: 2.5 };
/** Play starts with next to nothing, and slows to gain it: below each buffer level, to that rate. */
const SLOWING = [
  [0.5, 0.8],
  [1, 0.9],
  [BUFFER_LEVEL.least, 0.95],
];
const HURRYING = 1.05;
/** The limit on delay, until the origin has signed its own. */
export const USUAL_MAX_DELAY = 8;
/** This near to the usual limit a picture slows no more, jumps ahead if it can, is hidden, and is removed. */
const MARGINS = { slow: 2, jump: 1, hide: 0.5, remove: 0.2 };
/** A shorter jump is not worth its hiccup. */
const LEAST_JUMP = 0.2;

/** The delay at which `action`, one of `MARGINS`, is due. A lower limit has narrower margins. */
export const delayFor = (action, maxDelay) =>
  maxDelay - MARGINS[action] * Math.min(1, maxDelay / USUAL_MAX_DELAY);

/** How far to `jump` and at what `rate` to go on, given the `bufferLevel` and its recent `least`. */
export function steer(delay, bufferLevel, least, maxDelay = USUAL_MAX_DELAY) {
  // A jump loses video, so only the limit on delay calls for one. What is in hand is part of the delay.
  const isBehind = Math.max(delay, bufferLevel) > delayFor("jump", maxDelay);
  const jump = isBehind ? Math.max(bufferLevel / 2, bufferLevel - BUFFER_LEVEL.most) : 0;
  const slowed = SLOWING.find(([below], nth) => (nth === 0 ? bufferLevel : least) < below)?.[1];
  const maySlow = delay < delayFor("slow", maxDelay);
  const rate = least > BUFFER_LEVEL.most ? HURRYING : maySlow ? (slowed ?? 1) : 1;
  return { jump: jump < LEAST_JUMP ? 0 : jump, rate };
}
