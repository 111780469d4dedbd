// The feed is lost for 15 s, and returns with its timestamps running on, as after a cut in a UDP link. ffmpeg writes a PCR with every second picture.
// If the first picture back has none, the break is noticed one picture late, so that picture ends the segment from before the gap.
// That segment's last pictures are then 15 s apart, and hls.js stands still long after the feed's return, on both of the origin's playlists.
// Control: the feed returns one picture later, with a PCR.
import { PLAYERS } from "../browser/hls_rig.mjs";
import { FPS, IP, Origin, VIDEO_PID, clip, finish, framesOf, pidOf, sleep } from "../browser/rig.mjs";

const [LOST, BACK, MOST_WAIT_S, WATCHED_S] = [575, 951, 12, 50];
const frames = framesOf(clip());
const hasPcr = (nth) => frames[nth].some((it) => pidOf(it) === VIDEO_PID && it[3] & 0x20 && it[4] > 0 && it[5] & 0x10);
if (hasPcr(BACK) || !hasPcr(BACK + 1)) finish(2, "the clip has its PCRs elsewhere");

/** For each playlist, how long after the feed's return hls.js shows video from after the gap. */
async function waits(back) {
  const origin = await Origin.start(["--hls", "--cap", "200Mbit"], frames);
  origin.edit = (packets, nth) => (nth >= LOST && nth < back ? [] : packets);
  await sleep(10_000);
  const [names, returned] = [["master", "stream"], origin.began + (1000 * back) / FPS];
  const players = await Promise.all(names.map((it) => PLAYERS["hls.js"](`http://${IP}:${origin.port}/hls/${it}.m3u8`)));
  await sleep(returned + 1000 * WATCHED_S - Date.now());
  return players.map(({ sightings }, nth) => {
    if (!sightings.some((it) => it.frame > LOST - 2 * FPS && it.frame < LOST)) finish(2, "a player did not reach the gap");
    const wait = ((sightings.find((it) => it.frame > back + 2 * FPS && it.at > returned)?.at ?? Infinity) - returned) / 1000;
    console.log(`back ${hasPcr(back) ? "with" : "without"} a PCR, ${names[nth]}.m3u8: the picture moved after ${wait.toFixed(1)} s, of ${WATCHED_S} s watched`);
    return wait;
  });
}
const [control, faulty] = await Promise.all([waits(BACK + 1), waits(BACK)]);
if (control.some((it) => it > MOST_WAIT_S)) finish(2, "the control stood still");
const frozen = faulty.filter((it) => it > MOST_WAIT_S).length;
finish(frozen ? 1 : 0, `${frozen} of 2 players stood still for over ${MOST_WAIT_S} s after the feed's return`);
