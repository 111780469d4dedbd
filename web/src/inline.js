// The build puts this inside index.html, where it runs before the player's script has come.

import { HeadStart } from "./head-start.js";
import { withTicket } from "./ticket.js";

const player = document.querySelector("swarmcast-player");
const [link, ticket] = ["link", "ticket"].map((name) => player.getAttribute(name)?.trim());
const whole = withTicket(link, ticket);
globalThis.swarmcastHeadStart = new HeadStart(whole, true);

const add = (name, fields) =>
  document.head.append(Object.assign(document.createElement(name), fields));
const preload = (href) => add("link", { rel: "preload", href, as: "fetch", crossOrigin: "" });

// The first download gets the page's own connection, and so comes a round trip or two sooner. With an
// edge a quick start is nearly always granted, and the first picture then needs the script but not the core.
const startsQuickly = /[?&]edge=/.test(whole) && !/[?&](paid|ticket=)/.test(whole);
if (!startsQuickly) preload("swarmcast.wasm");
add("script", { src: "swarmcast.js", fetchPriority: "high" });
if (startsQuickly) ["swarmcast-opening.wasm", "swarmcast.wasm"].forEach(preload);
