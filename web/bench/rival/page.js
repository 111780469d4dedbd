// hls.js with p2p-media-loader, tuned to stay within 8 s. The origin's address follows the #.
// TUNING is from index.js.

import Hls from "hls.js";
import { HlsJsP2PEngine } from "p2p-media-loader-hlsjs";

const origin = location.hash.slice(1);
const core = {
  ...TUNING,
  announceTrackers: [`ws://${origin}:8000`],
  rtcConfig: { iceServers: [{ urls: `stun:${origin}:7351` }] },
};
const hls = new (HlsJsP2PEngine.injectMixin(Hls))({ liveSyncDuration: 6, p2p: { core } });

// The benchmark checks these, to be sure that peers really were used.
window.downloaded = { http: 0, p2p: 0 };
hls.p2pEngine.addEventListener(
  "onChunkDownloaded",
  (bytes, source) => (downloaded[source] += bytes),
);

const video = Object.assign(document.createElement("video"), { muted: true, autoplay: true });
video.style.width = "100%";
document.body.append(video);
hls.attachMedia(video);
hls.loadSource(`http://${origin}/live.m3u8`);
