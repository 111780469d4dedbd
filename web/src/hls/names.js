// What the origin calls a segment or a part. `docs/spec/hls.md` has the rule.

/** The path of a playlist's folder. */
export function rootOf(playlistUrl) {
  const { pathname } = new URL(playlistUrl, globalThis.location?.href);
  return pathname.slice(0, pathname.lastIndexOf("/") + 1);
}

/** The names that a request of hls.js may have in the swarm, the more exact first. */
export function namesOf({ url, rangeStart, rangeEnd }, root) {
  const { pathname, search } = new URL(url);
  const path = pathname.startsWith(root) ? pathname.slice(root.length) : pathname;
  const range = rangeEnd ? `#${rangeStart}-${rangeEnd}` : "";
  const exact = search ? [path + search + range] : [];
  return [...exact, path + range, `${path}?${range}`];
}

/** Whether the origin fetched it with a query that it keeps to itself, which may have chosen other video. */
export const hidesQuery = (name) => /^[^?]*\?(#|$)/.test(name);

/** Whether the origin's query may not be that of `url`. Having none is such a difference. */
export const mayBeOtherVideo = (name, url) =>
  hidesQuery(name) || (url.includes("?") && !name.includes("?"));

/** The same names, as the origin has them if `url` is not on a host of the broadcaster's playlists. */
export const withHost = (names, url) => names.map((name) => `${new URL(url).origin} ${name}`);
