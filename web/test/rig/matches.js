// A real `swarmcast serve`.

import { execFileSync } from "node:child_process";
import { json } from "node:stream/consumers";
import { DIST, SWARMCAST, scratchFolder, start } from "./broadcast.js";
import { loadClip, playClip } from "./clip.js";
import { eventually } from "./polling.js";

/** Starts it on `host`, with a way to run `swarmcast stream` and to feed a match. */
export async function serve(host, flags, { isHttps = true } = {}) {
  const data = scratchFolder(host.network);
  const pem = `${data}/site.pem`;
  const request = `req -x509 -newkey rsa:2048 -nodes -subj /CN=test -keyout ${pem} -out ${pem}`;
  execFileSync("openssl", request.split(" "), { stdio: "ignore" });
  const files = ["--data", data, "--page", DIST, ...(isHttps ? ["--tls-cert", pem] : [])];
  const { log } = await start(host, ["serve", ...files, ...flags.split(" ")]);
  await eventually(() => log.some((line) => line.startsWith("Ready")), Boolean);
  const stream = (...words) => {
    const stdio = ["ignore", "pipe", "inherit"];
    const args = ["stream", ...words, "--data", data, "--json"];
    return json(host.spawn(SWARMCAST, args, { stdio }).stdout);
  };
  const publish = ({ publish }) => {
    const args = "-v fatal -analyzeduration 1000000 -f mpegts -i - -c copy -f mpegts".split(" ");
    const stdio = ["pipe", "ignore", "ignore"];
    const encoder = host.spawn("ffmpeg", [...args, publish.main], { stdio });
    playClip(loadClip(120), encoder.stdin, Date.now());
    return encoder;
  };
  return { data, stream, publish };
}
