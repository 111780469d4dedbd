// The broadcaster's hosts. Each is running before the run starts.

import { once } from "node:events";
import { copyFileSync, existsSync, openSync, readFileSync } from "node:fs";
import { DIST, SWARMCAST, scratchFolder } from "../rig/broadcast.js";
import { playClip, splitFrames } from "../rig/clip.js";
import { here } from "../rig/network.js";
import { Nginx } from "../rig/nginx.js";
import { PORT } from "./folder.js";

/** The origin or its standby. Both are given the same frames at the same moments. */
export const Origin = {
  create(server, { role }, { folder, record }) {
    const flags = ["--data", scratchFolder(server.network), "--listen", `[::]:${PORT}`];
    const origin = server.spawn(SWARMCAST, ["origin", ...flags, ...folder.originFlags(role)], {
      stdio: ["pipe", "ignore", openSync(`${record.folder}/${role}.log`, "w")],
    });
    playClip(splitFrames(readFileSync(folder.path("clip.ts"))), origin.stdin, record.start);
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
      .replace(/listen (443.*)/, "$& listen [::]:$1")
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
  await once(server.spawn(process.execPath, [here("site.js"), DIST], { env }).stdout, "data");
}
