// The hosts that a site says have the same video at the same path. See journals 1041 and 1049.

/** What every mirror is called in a name. No origin is spelled so. */
const ANY_MIRROR = "mirror";

/**
 * A path is refused, since dropping it would vouch for more than was meant.
 * @param {string} mirror A scheme and a host, which may begin with `*.` for all its subdomains.
 * @returns {(origin: string) => boolean}
 */
function matcherOf(mirror) {
  const [, scheme, wildcard, host] =
    /^(https?:\/\/)(\*\.)?([^\s/\\?#@*,]+)\/?$/i.exec(String(mirror).trim()) ?? [];
  if (!host) throw new TypeError(`write a mirror as https://cdn.example.org, not as ${mirror}`);
  const url = new URL(scheme + host);
  return wildcard
    ? (origin) => origin.startsWith(`${url.protocol}//`) && origin.endsWith(`.${url.host}`)
    : (origin) => origin === url.origin;
}

/**
 * Returns a function that gives all `mirrors` one name, and leaves any other origin as it is.
 * @param {string[] | null} [mirrors]
 * @returns {(origin: string) => string}
 */
export function readMirrors(mirrors) {
  const matchers = [mirrors ?? []].flat().map(matcherOf);
  return (origin) => (matchers.some((matches) => matches(origin)) ? ANY_MIRROR : origin);
}
