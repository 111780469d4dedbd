// Puts the loader into hls.js.

import { loaderClass } from "./loader.js";
import { PlayerSwarm } from "./swarm.js";

/**
 * @param {any} hls
 * @param {import("./index.d.ts").SwarmOptions} options
 */
export function attachToHls(hls, options) {
  const { config } = hls;
  const before = config.fLoader;
  const onManifest = (/** @type {string} */ _, /** @type {{url: string}} */ { url }) =>
    url && swarm.onSource(hls.url, url);
  const onDestroying = () => swarm.destroy();
  /** @type {import("./swarm.js").Player} */
  const player = {
    video: () => hls.media,
    bandwidths: () =>
      hls.levels.map((/** @type {any} */ level) => Number(level.attrs?.BANDWIDTH ?? 0)),
    detach() {
      hls.off("hlsManifestLoaded", onManifest);
      hls.off("hlsDestroying", onDestroying);
      if (config.fLoader === ours) config.fLoader = before;
    },
  };
  const swarm = new PlayerSwarm(player, options);
  /** @type {unknown} */
  const ours = loaderClass(before ?? config.loader, hls, swarm.engine);
  config.fLoader = ours;
  hls.on("hlsManifestLoaded", onManifest);
  hls.on("hlsDestroying", onDestroying);
  if (hls.url) swarm.onSource(hls.url);
  return swarm;
}
