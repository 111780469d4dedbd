// hls.js watches a match of `serve --hls --rewind`. The server is restarted at half-time, which lasts a minute. The
// playlists go on over a restart, at half-time too (P251), so it must play the second half. Control: no restart.
import { chromium, rig, secondOf } from "./_player.mjs";
import { feed, pair } from "./_pair.mjs";
const { FPS, clip, finish, framesOf, sleep } = rig;

const [BREAK, RESTART] = [21, +(process.env.SECOND ?? 90)];
const [frames, browser] = [framesOf(clip()), await chromium()];
async function reached(name, restartsAt, flags = [], isAlone = true) {
  const [server] = await pair("--hls --rewind 1h --cap 100Mbit", { input: "rtmp", isAlone });
  const match = await server.stream("add", "final", ...flags);
  const url = match.hls.split("?")[0] + (flags.length ? `?ticket=${(await server.stream("ticket", "final")).ticket}` : "");
  const { began } = feed(match, frames.slice(0, BREAK * FPS));
  const at = (second) => sleep(Math.max(0, began + 1000 * second - Date.now()));
  await at(10);
  const page = await browser.show(`<video autoplay muted></video><script src="/hls.min.js"></script><script>
    const hls = new Hls(); window.faults = []; hls.loadSource("${url}"); hls.attachMedia(document.querySelector("video"));
    hls.on(Hls.Events.ERROR, (_, it) => it.response && faults.push([Date.now(), it.details, it.response.code, it.fatal]));</script>`);
  await page.need((it) => it.frame > 0);
  if (restartsAt) (await at(restartsAt), await server.kill("SIGTERM"), await server.start());
  await at(RESTART);
  feed(match, frames.slice(RESTART * FPS));
  await at(RESTART + 25);
  const faults = (await page.evaluate("faults")).map(([when, what, code, isFatal]) => `${((when - began) / 1000).toFixed(0)} s ${what} ${code}${isFatal ? " FATAL" : ""}`);
  const second = secondOf(await page.now());
  console.log(`${name}: it shows second ${second}. ${faults.join(", ")}`);
  return second > RESTART;
}
const [control, ...tried] = await Promise.all([reached("control"), reached("free", 29), reached("paid", 29, ["--tickets"]), reached("late", 55), reached("pair", 29, [], false)]);
finish(!control ? 2 : tried.every(Boolean) ? 0 : 1, `plays the second half: [${tried}], and ${control} in the control`);
