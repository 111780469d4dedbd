// Two `swarmcast serve` as a pair, on two ports of the rig's address.
import { spawn } from "node:child_process";
import { once } from "node:events";
import { text } from "node:stream/consumers";
import { rig } from "./_player.mjs";
const { IP, SWARMCAST } = rig;

let nextPort = 7900;
export async function pair(flags, { input = "srt", isAlone = false } = {}) {
  const ports = [(nextPort += 10), (nextPort += 10)].slice(0, isAlone ? 1 : 2);
  const servers = ports.map((port, nth) => {
    const server = { data: `${rig.SCRATCH}/serve-${port}`, url: `http://${IP}:${port}`, log: "" };
    const args = `serve --data ${server.data} --listen ${IP}:${port} --input ${input}://${IP}:${port + 1} --trust-input-network
      --page ${process.env.DIST ?? `${rig.WEB}/dist`} --api-token ${"5".repeat(32)} ${flags}
      ${isAlone ? "" : `${["--standby", "--standby-for"][nth]} ${IP}:${ports[1 - nth]}`}`;
    rig.sh(`mkdir -p ${server.data}.memory`);
    server.start = () => {
      const [from, env] = [server.log.length, { ...process.env, RUNTIME_DIRECTORY: `${server.data}.memory` }];
      server.process = spawn(SWARMCAST, args.trim().split(/\s+/), { stdio: ["ignore", "ignore", "pipe"], env });
      server.process.stderr.on("data", (words) => (server.log += words));
      return rig.until(() => server.log.includes("Ready", from), 60, () => server.log);
    };
    server.kill = (signal = "SIGKILL") => (server.process.kill(signal), once(server.process, "exit"));
    server.pause = async (ms) => (server.process.kill("SIGSTOP"), await rig.sleep(ms), server.process.kill("SIGCONT"));
    server.stream = async (...words) =>
      JSON.parse(await text(spawn(SWARMCAST, ["stream", ...words, "--data", server.data, "--json"], { stdio: ["ignore", "pipe", "inherit"] }).stdout));
    return server;
  });
  await Promise.all(servers.map((it) => it.start()));
  return servers;
}

/** Sends `frames` in real time to one `side` of a match. */
export function feed(match, frames, side = "main") {
  const format = match.publish[side].startsWith("rtmp") ? "flv" : "mpegts -pes_payload_size 0";
  const encoding = `-v fatal -analyzeduration 300000 -f mpegts -i - -map 0 -c copy -f ${format}`.split(" ");
  const encoder = spawn("ffmpeg", [...encoding, match.publish[side]], { stdio: ["pipe", "ignore", "inherit"] });
  const it = { began: Date.now(), input: encoder.stdin.on("error", () => {}), encoder };
  it.done = rig.play(frames, it).then(() => rig.sleep(500)).then(() => it.input.end());
  return it;
}
