/** The key by which the element reads what the viewer has chosen from a player. Sites do not have it. */
export const CHOICES = Symbol();
