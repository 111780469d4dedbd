// A site hears of a bad mirror when it attaches, which is before the loader's module has come.

/**
 * A path is refused, since dropping it would vouch for more than was meant.
 * @param {string} mirror A scheme and a host, which may begin with `*.` for all its subdomains.
 */
function normalised(mirror) {
  const [, scheme, wildcard = "", host] =
    /^(https?:\/\/)(\*\.)?([^\s/\\?#@*,]+)\/?$/i.exec(String(mirror).trim()) ?? [];
  if (!host) throw new TypeError(`write a mirror as https://cdn.example.org, not as ${mirror}`);
  const url = new URL(scheme + host);
  return `${url.protocol}//${wildcard}${url.host}`;
}

/**
 * Returns them as the loader takes them.
 * @param {string[] | null} [mirrors]
 */
export const readMirrors = (mirrors) => [mirrors ?? []].flat().map(normalised).join(" ");
