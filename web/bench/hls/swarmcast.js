import Hls from "hls.js";
import { play, settings } from "./play.js";

const hls = new Hls(settings.config);
play(hls);
import("../../lib/hls.js").then(({ attachSwarm }) => {
  window.player = attachSwarm(hls, { link: settings.link, mirrors: settings.mirrors });
});
