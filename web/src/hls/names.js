// What the origin calls a segment or a part. `docs/spec/hls.md` has the rule.

import { sha256 } from "./sha256.js";

export const hashOf = (secret) => sha256(secret).slice(0, 32);

/** A path from outside the root, or a query, may hold the origin's token, so it gives only a hash. */
export function withoutSecrets(path, query) {
  const hash = (secret) => `/${hashOf(secret)}`;
  if (query.length > 1) return `${hash(path + query)}?*`;
  return (path.startsWith("/") ? hash(path) : path) + query;
}

/** A playlist's folder. One at a `blob:` or `data:` address has none. */
export function rootOf(playlistUrl) {
  const url = new URL(playlistUrl, globalThis.location?.href);
  return url.pathname.startsWith("/") ? new URL(".", url) : undefined;
}

/** Our root stands for the origin's, and says nothing of the same folder on another host. */
export function isInRoot(url, root, hostOf) {
  const { origin, pathname } = new URL(url);
  return root && hostOf(root.origin) === hostOf(origin) && pathname.startsWith(root.pathname);
}

/** The names that a request of hls.js may have in the store, the more exact first. */
export function namesOf({ url, rangeStart, rangeEnd }, root, hostOf = (origin) => origin) {
  const { origin, pathname, search } = new URL(url);
  const host = hostOf(origin);
  const path = isInRoot(url, root, hostOf) ? pathname.slice(root.pathname.length) : pathname;
  const range = rangeEnd ? `#${rangeStart}-${rangeEnd}` : "";
  const queries = search ? [search, "", "?"] : ["", "?"];
  return queries.map((query) => `${host} ${withoutSecrets(path, query)}${range}`);
}

/** Whether the origin fetched it with a query that it keeps to itself, which may have chosen other video. */
export const hidesQuery = (name) => /^[^?]*\?(#|$)/.test(name);

/** Whether the origin's query may not be that of `url`. Having none is such a difference. */
export const mayBeOtherVideo = (name, url) =>
  hidesQuery(name) || (url.includes("?") && !name.includes("?"));
