// A real nginx on one of the rig's hosts.

import { once } from "node:events";
import { existsSync, readFileSync, writeFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { scratchFolder } from "./broadcast.js";

export class Nginx {
  /** `config` goes in the `http` block. Its files are kept in a scratch folder, and not under /var. */
  static async start(host, config, workers = 1) {
    const nginx = Object.assign(new Nginx(), { host, folder: scratchFolder(host.network) });
    const temporary = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"];
    writeFileSync(
      `${nginx.folder}/nginx.conf`,
      `daemon off; user root root; pid nginx.pid; error_log error.log;
       worker_processes ${workers}; worker_rlimit_nofile 16384;
       events { worker_connections 8192; }
       http {
         access_log off;
         ${temporary.map((kind) => `${kind}_temp_path ${kind};`).join(" ")}
         ${config.replaceAll(/\/var\/(lib|log)\/nginx/g, nginx.folder)}
       }`,
    );
    await nginx.resume();
    return nginx;
  }

  async resume() {
    writeFileSync(`${this.folder}/nginx.pid`, "");
    // In a namespace of their own, the workers die with the master.
    const command = [
      "--pid",
      "--kill-child",
      "nginx",
      "-p",
      this.folder,
      "-c",
      "nginx.conf",
      "-e",
      "error.log",
    ];
    this.process = this.host.spawn("unshare", command, { stdio: ["ignore", "ignore", "inherit"] });
    while (readFileSync(`${this.folder}/nginx.pid`, "utf8") === "") {
      if (this.process.exitCode !== null) throw new Error(readFileSync(`${this.folder}/error.log`));
      await sleep(20);
    }
  }

  async kill() {
    this.process.kill("SIGKILL");
    await once(this.process, "exit");
  }

  /** The lines of the edge's access log. */
  log() {
    const path = `${this.folder}/swarmcast.log`;
    const lines = existsSync(path) ? readFileSync(path, "utf8").split("\n").slice(0, -1) : [];
    return lines
      .map((line) => line.split(" "))
      .map(([at, status, bytes, cache, path]) => ({
        at: +at,
        status: +status,
        bytes: +bytes,
        cache,
        path,
      }));
  }
}
