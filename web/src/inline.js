// The build puts this inside index.html, where it runs before the player's script has come.

import { HeadStart } from "./head-start.js";
import { withTicket } from "./ticket.js";

const player = document.querySelector("swarmcast-player");
const [link, ticket] = ["link", "ticket"].map((name) => player.getAttribute(name)?.trim());
globalThis.swarmcastHeadStart = new HeadStart(withTicket(link, ticket));
