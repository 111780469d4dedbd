// The build puts this inside index.html, where it runs before the player's script has come.

import { EarlyJoin } from "./early-join.js";
import { openConnection } from "./edge.js";
import { HeadStart } from "./head-start.js";
import { PlayerFiles } from "./player-files.js";
import { hasSimd } from "./simd.js";
import { hasWebRtc } from "./support.js";
import { withTicket } from "./ticket.js";
import { usualPeers } from "./usual-peers.js";

const player = document.querySelector("swarmcast-player");
const [link, ticket] = ["link", "ticket"].map((name) => player.getAttribute(name)?.trim());
const whole = withTicket(link, ticket);
const headStart = (window.swarmcastHeadStart = new HeadStart(whole, true));
const { opening, expectsLease } = headStart;

const add = (name, fields) =>
  document.head.append(Object.assign(document.createElement(name), fields));
const preload = (href) => add("link", { rel: "preload", href, as: "fetch", crossOrigin: "" });

const core = hasSimd() ? "swarmcast.wasm" : "swarmcast-portable.wasm";

// The first download gets the page's own connection, and so comes a round trip sooner. It goes to the
// largest file that the first picture needs.
preload(expectsLease ? "swarmcast-opening.wasm" : core);
const files = new PlayerFiles(new URL("swarmcast.js", document.baseURI).href);
files.useServers(headStart.servers);
const run = (src) =>
  new Promise((onload, onerror) => add("script", { src, fetchPriority: "high", onload, onerror }));
const runPlayer = (pauseMs) =>
  files.get("swarmcast.js", run).catch(() => setTimeout(runPlayer, pauseMs, 2 * pauseMs));
runPlayer(1000 + 2000 * Math.random());
if (expectsLease) {
  preload(core);
  // For mpegts.js, should that be needed.
  openConnection("swarmcast.js");
}
opening.onNews = (event) => {
  if (event === "ts") add("link", { rel: "modulepreload", href: "swarmcast-ts.js" });
  if (event === "begin" && !expectsLease) preload("swarmcast-opening.wasm");
};
const allowsPeers = /^(share|take)$/.test(player.getAttribute("peers") ?? usualPeers());
const hasOwnServers = ["stun", "worker-url"].some((name) => player.hasAttribute(name));
// An engine that lacks `reportError` needs the player's polyfills.
if (
  allowsPeers &&
  !hasOwnServers &&
  !headStart.hasTicket &&
  hasWebRtc() &&
  "reportError" in window
) {
  headStart.earlyJoin = new EarlyJoin(headStart);
}
