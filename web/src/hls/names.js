// What the origin calls a segment or a part. `docs/spec/hls.md` has the rule.

/** A playlist's folder. */
export const rootOf = (playlistUrl) =>
  new URL(".", new URL(playlistUrl, globalThis.location?.href));

/** The origins of the site's `mirrors`. A path is refused, since dropping it would vouch for more than was meant. */
export function readMirrors(mirrors) {
  return mirrors.map((mirror) => {
    const { href, origin } = new URL(mirror);
    if (href !== `${origin}/`) throw new TypeError(`a mirror is a scheme and a host: ${mirror}`);
    return origin;
  });
}

/** The names that a request of hls.js may have in the swarm. For each host, the more exact come first. */
export function namesOf({ url, rangeStart, rangeEnd }, root, mirrors = []) {
  const { origin, pathname, search } = new URL(url);
  const hosts = mirrors.includes(origin) ? mirrors : [origin];
  // Our root stands for the origin's, and says nothing of the same folder on another host.
  const isInRoot = hosts.includes(root?.origin) && pathname.startsWith(root.pathname);
  const path = isInRoot ? pathname.slice(root.pathname.length) : pathname;
  const range = rangeEnd ? `#${rangeStart}-${rangeEnd}` : "";
  const queries = search ? [search, "", "?"] : ["", "?"];
  return hosts.flatMap((host) => queries.map((query) => `${host} ${path}${query}${range}`));
}

/** Whether the origin fetched it with a query that it keeps to itself, which may have chosen other video. */
export const hidesQuery = (name) => /^[^?]*\?(#|$)/.test(name);

/** Whether the origin's query may not be that of `url`. Having none is such a difference. */
export const mayBeOtherVideo = (name, url) =>
  hidesQuery(name) || (url.includes("?") && !name.includes("?"));
