/**
 * Animates an element from its own opacity to none. Before Chromium 84, the first keyframe must be given too.
 * @param {Element} element
 * @param {KeyframeAnimationOptions} timing
 */
export function fade(element, timing) {
  try {
    return element.animate({ opacity: 0 }, timing);
  } catch {
    return element.animate({ opacity: [getComputedStyle(element).opacity, "0"] }, timing);
  }
}
