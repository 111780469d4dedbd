// Which of the player's keys has been pressed.

/**
 * The event's `key`, but with a letter as the small Latin one. On a layout with another alphabet, that
 * is the letter which the same key has on a US keyboard, and which such keyboards also show.
 * @param {KeyboardEvent} event
 */
export function keyOf({ key, code }) {
  if (/^[ -~]$/.test(key)) return key.toLowerCase();
  return /^Key([A-Z])$/.exec(code)?.[1].toLowerCase() ?? key;
}
