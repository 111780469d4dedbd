// The mode of a viewer for whom neither they nor the site have chosen one. See journal 7404.

/** Global Privacy Control is the one refusal that a page can hear without asking. */
export const usualPeers = () =>
  /** @type {any} */ (globalThis.navigator)?.globalPrivacyControl ? "none" : "share";
