// `swarmcast watch` is in the queue of a full match. The viewers'
// line is cut for 25 s over `stream end`. They must learn that the match is over, and exit (P205, P242, P17). Control: no fault.
import { spawn } from "node:child_process";
import { line, rig } from "./_player.mjs";
import { feed, pair } from "./_pair.mjs";
const { FPS, SWARMCAST, clip, finish, framesOf, sleep } = rig;

const frames = framesOf(clip()).slice(0, 25 * FPS);
async function leftWaiting(fault) {
  const [[server], home, apps] = [await pair("--cap 4Mbit", { input: "rtmp", isAlone: true }), await line(), []];
  const match = await server.stream("add", "final");
  const { done } = feed(match, frames);
  for (; apps.length < 8; await sleep(500)) {
    const args = `--net --target ${home.pid} ${SWARMCAST} watch ${match.link} --output /dev/null --no-port-mapping --no-upload`;
    const app = spawn("nsenter", args.split(" "), { stdio: ["ignore", "ignore", "pipe"] });
    app.stderr.on("data", (words) => (app.said = `${words}`.trim()));
    apps.push(app);
  }
  await done;
  const queued = apps.filter((it) => /^queued/.test(it.said)).length;
  if (queued === 0) finish(2, "nobody was queued");
  if (fault === "cut") home.cut(true);
  await server.stream("end", "final");
  await sleep(25_000);
  if (fault === "cut") home.cut(false);
  await sleep(1000 * (process.env.WAIT_S ?? 75));
  const left = apps.filter((it) => it.exitCode === null);
  console.log(`${fault}: ${queued} were queued, and ${left.length} are still running. ${left[0]?.said ?? ""}`);
  return left.length;
}
const [control, ...tried] = await Promise.all(["control", "cut"].map(leftWaiting));
finish(control ? 2 : tried.some(Boolean) ? 1 : 0, `still running long after the end: [${tried}], and ${control} in the control`);
