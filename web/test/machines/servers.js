// The broadcaster's hosts. Each is running before the run starts.

import { once } from "node:events";
import { copyFileSync, existsSync, openSync, readFileSync } from "node:fs";
import { SWARMCAST, scratchFolder } from "../rig/broadcast.js";
import { playClip, splitFrames } from "../rig/clip.js";
import { ffmpeg } from "../rig/hls/packagers.js";
import { HlsService } from "../rig/hls/service.js";
import { here } from "../rig/network.js";
import { Nginx } from "../rig/nginx.js";
import { CDN_PORT, PORT, nameOf } from "./folder.js";

const SEGMENT_S = 4;

const framesOf = (folder) => splitFrames(readFileSync(folder.path("clip.ts")));

/** The origin or its standby. Both are given the same frames at the same moments. */
export const Origin = {
  create(server, { role }, { folder, record }) {
    const { hls } = folder.plan;
    if (hls === "alone") return {};
    const flags = ["--data", scratchFolder(server.network), "--listen", `[::]:${PORT}`];
    if (hls) flags.push("--input", `http://${nameOf("site")}/live/master.m3u8`, "--public-input");
    const origin = server.spawn(SWARMCAST, ["origin", ...flags, ...folder.originFlags(role)], {
      stdio: ["pipe", "ignore", openSync(`${record.folder}/${role}.log`, "w")],
    });
    if (!hls) playClip(framesOf(folder), origin.stdin, record.start);
    return {
      crash: () => origin.kill("SIGKILL"),
      pause: () => origin.kill("SIGSTOP"),
      resume: () => origin.kill("SIGCONT"),
    };
  },
};

/** nginx, with the settings that the origin wrote for it, and the rig's certificate. */
export const Edge = {
  async create(server, _, { folder, record }) {
    const settings = folder
      .text("edge-nginx.conf")
      .replace(/"[^"]*edge-trust\.pem"/, folder.path("edge-trust.pem"))
      .replaceAll(/\/etc\/letsencrypt\S*pem/g, folder.path("tls.pem"));
    const nginx = await Nginx.start(server, settings, "auto");
    let isDown = false;
    return {
      start: () => isDown && nginx.resume(),
      crash: () => (isDown = true) && nginx.kill(),
      finish() {
        for (const name of ["swarmcast.log", "error.log"]) {
          const path = `${nginx.folder}/${name}`;
          if (existsSync(path)) copyFileSync(path, `${record.folder}/edge-${name}`);
        }
      },
    };
  },
};

export async function startSite(server, folder) {
  const env = { ...process.env, SITE_PEM: folder.path("tls.pem") };
  await once(
    server.spawn(process.execPath, [here("site.js"), folder.path("site")], { env }).stdout,
    "data",
  );
}

/** Every machine's packager cuts the same clip at the same moments, and so makes the same segments. */
export function startCdn(server, { folder, record }) {
  const pem = folder.path("tls.pem");
  const nginx = `listen 80; listen ${CDN_PORT} ssl http2;
    ssl_certificate ${pem}; ssl_certificate_key ${pem};`;
  const options = { seconds: SEGMENT_S, began: record.start, nginx };
  HlsService.start(server, framesOf(folder), ffmpeg, options).catch(({ message }) =>
    record.write("error", { message }),
  );
}
