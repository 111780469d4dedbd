// A site's own video element, and an origin whose input a test can tamper with.

import { writeFileSync } from "node:fs";
import { Origin, scratchFolder } from "./broadcast.js";
import { TS_PACKET, loadClip, playClip } from "./clip.js";
import { Stage, expectMotion } from "./stage.js";

/** A page that plays, and counts its video's `events`. The origin is given the packets that `feed.keeps`. */
export async function watch(t, flags = []) {
  const stage = new Stage(t);
  const [origin, feed] = [await Origin.start(await stage.host(), undefined, flags), {}];
  const input = origin.process.stdin;
  const { write } = input;
  input.write = (frame) => {
    const packets = Array.from({ length: frame.length / TS_PACKET }, (_, nth) =>
      frame.subarray(nth * TS_PACKET, (nth + 1) * TS_PACKET),
    );
    return write.call(input, Buffer.concat(packets.filter(feed.keeps ?? (() => true))));
  };
  const folder = scratchFolder(stage.network);
  writeFileSync(
    `${folder}/index.html`,
    `<video id="video" controls autoplay muted style="width: 100%"></video>
     <script src="swarmcast.js"></script><script>
       window.events = { emptied: 0, error: 0, enterpictureinpicture: 0, leavepictureinpicture: 0 };
       for (const name in events) video.addEventListener(name, () => (events[name] += 1));
       window.player = new Swarmcast();
       player.attachMedia(video);
       player.loadSource("${origin.link}");
     </script>`,
  );
  const page = await stage.visit(await stage.site(folder));
  playClip(loadClip(120), input, Date.now());
  await expectMotion(page);
  return { page, feed };
}
