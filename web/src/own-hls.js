import { isHttps } from "./page-address.js";

/**
 * The address of the HLS that the origin of a `link` serves with `--hls`, with the link's ticket.
 * @param {string} link
 * @returns {string | undefined}
 */
export function ownHls(link) {
  const [, origin] = /^swarmcast:\/\/\w+@([\w.:[\]-]+)/.exec(link) ?? [];
  if (!origin) return undefined;
  const { edge, name, ticket } = Object.fromEntries(new URLSearchParams(link.split("?")[1]));
  const own = `${isHttps() ? "https" : "http"}://${origin}${name ? `/${name}` : ""}`;
  const query = ticket ? `?${new URLSearchParams({ ticket })}` : "";
  return `${edge?.replace(/\/$/, "") ?? own}/hls/master.m3u8${query}`;
}
