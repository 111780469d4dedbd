// Makes all that the machines must agree on: the plan, the site, the clip, the keys and the link.

import { execFileSync } from "node:child_process";
import { copyFileSync, cpSync, mkdirSync, readFileSync, statSync, writeFileSync } from "node:fs";
import { buildPage } from "../../bench/hls/page.js";
import { DIST, SWARMCAST, scratchFolder } from "../rig/broadcast.js";
import { encode, splitFrames } from "../rig/clip.js";
import { Processes } from "../rig/network.js";
import { Folder, LAB, SITE, nameOf } from "./folder.js";

export default async function prepare(path, { scenario, machines, site = DIST, hls }) {
  const folder = new Folder(path);
  mkdirSync(folder.root, { recursive: true });
  copyFileSync(scenario, folder.path("scenario.toml"));
  copyFileSync(machines, folder.path("machines.txt"));
  const options = { maxBuffer: Infinity, stdio: ["ignore", "pipe", "inherit"] };
  const plan = JSON.parse(execFileSync(LAB, ["plan", ...folder.setup], options));
  writeFileSync(folder.path("plan.json"), JSON.stringify({ ...plan, hls }));
  if (hls) await buildPage(hls, folder.path("site"));
  else cpSync(site, folder.path("site"), { recursive: true });

  const servers = [SITE, ...folder.plan.hosts.filter(({ group }) => !group)];
  writeNames(folder, servers);
  writeCertificate(folder, servers);

  const { duration, keyframeEvery, bitrateKbps } = folder.plan;
  const [clip, seconds] = [folder.path("clip.ts"), duration / 1000 + 1];
  encode(clip, seconds, keyframeEvery / 1000, bitrateKbps);
  await writeLink(folder, splitFrames(readFileSync(clip))[0]);
  const kbps = Math.round(statSync(clip).size / 125 / seconds);
  console.log(`${folder.root} is ready. The clip has ${kbps} kbit/s, for ${bitrateKbps}.`);
}

function writeNames(folder, servers) {
  // Chromium looks a STUN server up with a dot at the end.
  const lines = servers.flatMap(({ role, ipv4, ipv6 }) =>
    [ipv4, ipv6].filter(Boolean).map((ip) => `${ip} ${nameOf(role)} ${nameOf(role)}.\n`),
  );
  writeFileSync(folder.path("hosts"), `127.0.0.1 localhost\n${lines.join("")}`);
}

function writeCertificate(folder, servers) {
  const names = servers.map(({ role }) => `DNS:${nameOf(role)}`);
  const request = `req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=test
    -keyout tls.pem -out tls.pem -addext subjectAltName=${names}
    -addext basicConstraints=critical,CA:FALSE`;
  execFileSync("openssl", request.split(/\s+/), { cwd: folder.root, stdio: "ignore" });
}

/** An origin that is given one frame makes its key, its link and its edge's settings, and then ends. */
async function writeLink(folder, input) {
  const scratch = new Processes();
  const data = scratchFolder(scratch);
  const sealed = `mount --bind "$0" /etc/hosts; ip link set lo up; exec "$@"`;
  execFileSync(
    "unshare",
    [
      ...["--map-root-user", "--net", "--mount", "sh", "-ec", sealed, folder.path("hosts")],
      ...[SWARMCAST, "origin", "--data", data, ...folder.originFlags("origin")],
    ],
    { input, encoding: "utf8", stdio: "pipe" },
  );
  for (const name of [
    "link",
    ...(folder.plan.edgeKbps ? ["edge-nginx.conf", "edge-trust.pem"] : []),
  ]) {
    writeFileSync(folder.path(name), readFileSync(`${data}/${name}`));
  }
  await scratch.close();
}
