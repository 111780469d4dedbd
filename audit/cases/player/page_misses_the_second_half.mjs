// A page that was told of the end by `--end-after` must go live when the encoder returns, and so must a newcomer (P131).
// One that came for the replay must play on into it, and a later replay must have both halves. Control: the first half.
import { spawn } from "node:child_process";
import { chromium, rig, story } from "./_player.mjs";
const { ELEMENT, FPS, IP, Origin, clip, finish, framesOf, play, sleep, until } = rig;

const [KEY, HALF] = ["0123456789abcdef", 14 * FPS];
const [frames, browser, url] = [framesOf(clip()), await chromium(), `srt://${IP}:9001`];
const origin = await Origin.start(["--rewind", "1h", "--cap", "100Mbit", "--input", url, "--input-key", KEY, "--end-after", "3"]);
async function broadcast(some) {
  const replays = () => origin.log.split("plays the replay").length;
  const [before, encoding] = [replays(), `-v fatal -analyzeduration 300000 -f mpegts -i - -c copy -f mpegts ${url}?passphrase=${KEY}`];
  const { stdin: input } = spawn("ffmpeg", encoding.split(" "), { stdio: ["pipe", "ignore", "inherit"] });
  await play(some, { began: Date.now(), input });
  input.end();
  await until(() => replays() > before, 40, () => origin.log);
}
const isLive = (it) => it.state === "live" && it.frame > HALF;
const stayer = await browser.show(ELEMENT(origin.link));
const [control] = await Promise.all([stayer.when((it) => it.state === "live", 20), broadcast(frames.slice(0, HALF))]);
const late = await browser.show(ELEMENT(origin.link, "replay"));
await sleep(3000);
const second = broadcast(frames.slice(HALF, 3 * HALF));
await sleep(3000);
const pages = { stayer, late, newcomer: await browser.show(ELEMENT(origin.link)) };
const seen = await Promise.all(Object.values(pages).map((it) => it.when((moment) => moment.frame > HALF + FPS && (it === late || isLive(moment)), 25)));
await second;
pages.replay = await browser.show(ELEMENT(origin.link, "replay"));
seen.push((await pages.replay.when((it) => it.frame < HALF, 20)) && (await pages.replay.when((it) => it.frame > HALF + FPS, 40)));
for (const [name, page] of Object.entries(pages)) console.log(`${name}:\n${story(await page.since(0))}`);
const missed = Object.keys(pages).filter((_, nth) => !seen[nth]);
finish(!control ? 2 : missed.length ? 1 : 0, `the second half was missed by: ${missed.join(", ") || "nobody"}`);
