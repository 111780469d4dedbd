import { settings } from "./play.js";
import { playShaka, shaka } from "./shaka.js";

const player = playShaka();
// @ts-ignore: `page.js` tells the bundler where it is.
import("our-loader").then(({ attachSwarm }) => {
  Object.assign(window, { player: attachSwarm(player, { link: settings.link, shaka }) });
});
