// What the two pages with Shaka Player share.

// @ts-ignore: `page.js` tells the bundler where it is.
import shaka from "shaka-player";
import { settings } from "./play.js";

export { shaka };

export function playShaka() {
  const video = Object.assign(document.createElement("video"), { muted: true, autoplay: true });
  video.style.width = "100%";
  document.body.append(video);
  const player = new shaka.Player();
  player.attach(video).then(() => player.load(settings.url));
  return player;
}
