// It shares only whole segments, so on both workloads it plays 14 s from the end: hls.js's own three
// segments, and the 2 s more that we allow ourselves. TUNING is from ../rival/index.js.

import Hls from "hls.js";
import { HlsJsP2PEngine } from "p2p-media-loader-hlsjs";
import { play, settings } from "./play.js";

const core = {
  ...TUNING,
  announceTrackers: [`ws://${settings.tracker}:8000`],
  rtcConfig: { iceServers: [{ urls: `stun:${settings.tracker}:7351` }] },
};
const config = { liveSyncDuration: 14, lowLatencyMode: false, p2p: { core } };
const hls = new (HlsJsP2PEngine.injectMixin(Hls))(config);

window.downloaded = { http: 0, p2p: 0 };
const count = (bytes, source) => (downloaded[source] += bytes);
hls.p2pEngine.addEventListener("onChunkDownloaded", count);
play(hls);
