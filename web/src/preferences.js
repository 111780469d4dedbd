// A viewer's choices, which outlast the page.

/**
 * Choices that could not be stored. They must still hold for a player that restarts, or is added.
 * @type {Map<string, string>}
 */
const unsaved = new Map();

/**
 * Storage may be forbidden, and then the choice lasts only as long as the page.
 * @param {string} key
 * @param {string} value
 */
export function savePreference(key, value) {
  try {
    localStorage.setItem(key, value);
    unsaved.delete(key);
  } catch {
    unsaved.set(key, value);
  }
}

/**
 * @param {string} key
 * @returns {string | undefined}
 */
export function loadPreference(key) {
  try {
    return unsaved.get(key) ?? localStorage.getItem(key) ?? undefined;
  } catch {
    return undefined;
  }
}

/**
 * Calls `changed` when another of the site's pages has stored a choice, which replaces this page's.
 * @param {string} key
 * @param {() => void} changed
 * @param {AbortSignal} signal
 */
export function followPreference(key, changed, signal) {
  const stored = (/** @type {StorageEvent} */ event) => {
    if (event.key !== key || event.newValue === null) return;
    unsaved.delete(key);
    changed();
  };
  addEventListener("storage", stored, { signal });
  // A page that the browser kept for its Back button has heard nothing meanwhile.
  addEventListener("pageshow", ({ persisted }) => persisted && changed(), { signal });
}
