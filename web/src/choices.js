/** The key by which the element reads what the viewer has chosen from a player. Sites do not have it. */
export const CHOICES = Symbol();
/** The key of whether a player has no picture through a fault of its own, which only the element asks. */
export const IS_AT_FAULT = Symbol();

/** The event by which the element hears of `loadSource`, which a site's script may call too. */
export const NEW_SOURCE = Symbol();
