// Firefox remembers that an import has failed, for as long as the page is open. See journal 7407.

let repeats = 0;

/** @param {string} url */
const importAt = (url) => import(/* @vite-ignore */ /* webpackIgnore: true */ url);

/**
 * Tries a module that has failed at another spelling of its address. Only the error says where a site's bundler has put it.
 * @param {Promise<any>} importing
 */
export const surely = (importing, load = importAt) =>
  importing.catch((error) => {
    const [, url] = /dynamically imported module: (https?:\/\/\S+)$/.exec(error?.message) ?? [];
    if (!url) throw error;
    return load(`${url}${url.includes("?") ? "&" : "?"}${++repeats}`);
  });
