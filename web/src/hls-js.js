// Finds or loads hls.js for the fallback, whatever the page keeps in its globals.

import { trusted } from "./content-policy.js";

const page = /** @type {any} */ (globalThis);

/** @returns {any} The page's own, if it has one. */
export const findHlsJs = () =>
  [page.Hls, page.module?.exports].find((it) => it?.Events?.MANIFEST_PARSED);

/** @type {Promise<unknown> | undefined} */
let loading;

/**
 * Resolves once the script has run, or has failed to. All the players on a page share one download.
 * @param {string} url
 */
export const loadHlsJs = (url) =>
  (loading ??= runScript(url)
    .catch(() => {})
    .then(() => (loading = undefined)));

/** @param {string} url */
async function runScript(url) {
  const script = Object.assign(document.createElement("script"), {
    src: trusted("ScriptURL", url),
  });
  // Beside RequireJS, hls.js would register with that and set no global. So it alone is not shown it.
  const { define } = page;
  const mark = define && Object.getOwnPropertyDescriptor(define, "amd");
  const get = () => document.currentScript !== script && mark.value;
  if (mark?.value) Reflect.defineProperty(define, "amd", { get });
  await new Promise((resolve) => {
    script.onload = script.onerror = resolve;
    document.head.append(script);
  });
  if (mark?.value) Reflect.defineProperty(define, "amd", mark);
}
