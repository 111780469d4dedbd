// The feed is lost for 24 s, and returns at a keyframe with its timestamps running on. A little sound comes just before that keyframe and its PCR.
// That sound ends the segment from before the gap, so VLC waits for its timestamp: it stands still for the gap's length again, and stays that far behind.
// It is so on both of the origin's playlists, and on that of `watch`.
// Control: the same gap, with the sound before that keyframe lost too.
import { PLAYERS, localHls } from "../browser/hls_rig.mjs";
import { AUDIO_PID, FPS, IP, Origin, VIDEO_PID, clip, finish, framesOf, pidOf, sleep } from "../browser/rig.mjs";

const [LOST, BACK, MOST_WAIT_S, WATCHED_S] = [550, 1150, 15, 35];
const frames = framesOf(clip());
const firstPicture = frames[BACK].findIndex((it) => pidOf(it) === VIDEO_PID);
const isEarlySound = (packet, at) => pidOf(packet) === AUDIO_PID && at < firstPicture;
if (!frames[BACK].some(isEarlySound)) finish(2, "the clip has no sound before that keyframe");

/** For each playlist, how long after the feed's return VLC shows video from after the gap. */
async function waits(name, returning, port) {
  const origin = await Origin.start(["--hls", "--cap", "200Mbit"], frames);
  origin.edit = (packets, nth) => (nth === BACK ? returning : nth >= LOST && nth < BACK ? [] : packets);
  const urls = [...["master", "stream"].map((it) => `http://${IP}:${origin.port}/hls/${it}.m3u8`), localHls(origin, port)];
  await sleep(10_000);
  const [players, returned] = [urls.map((it) => PLAYERS.VLC(it)), origin.began + (1000 * BACK) / FPS];
  await sleep(returned + 1000 * WATCHED_S - Date.now());
  return players.map(({ sightings }, nth) => {
    if (sightings.length === 0) finish(2, "a player never started");
    const wait = ((sightings.find((it) => it.frame >= BACK)?.at ?? Infinity) - returned) / 1000;
    console.log(`${name}, ${urls[nth]}: the picture moved after ${wait.toFixed(1)} s`);
    return wait;
  });
}
const [control, faulty] = await Promise.all([
  waits("picture first", frames[BACK].filter((...it) => !isEarlySound(...it)), 9000),
  waits("sound first", frames[BACK], 9001),
]);
if (control.some((it) => it > MOST_WAIT_S)) finish(2, "the control stood still");
const frozen = faulty.filter((it) => it > MOST_WAIT_S).length;
finish(frozen ? 1 : 0, `${frozen} of 3 players stood still for over ${MOST_WAIT_S} s after the feed's return`);
