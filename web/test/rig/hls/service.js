// A broadcaster's HLS service as it is before Swarmcast: a packager behind a real nginx.

import { existsSync, mkdirSync, readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { scratchFolder } from "../broadcast.js";
import { playClip } from "../clip.js";
import { Nginx } from "../nginx.js";

export class HlsService {
  /**
   * Has `packager` package `frames` with `options`. Viewers' addresses have a token in the path, and
   * their playlists put it in each segment's query too, unless `options.hasQueries` is false.
   * `options.nginx` goes in their `location`.
   */
  static async start(host, frames, packager, options) {
    const root = options.root ?? scratchFolder(host.network);
    const began = options.began ?? Date.now();
    const service = Object.assign(new HlsService(), { host, root, began });
    mkdirSync(`${root}/live`, { recursive: true });
    playClip(frames, packager(host, `${root}/live`, options).stdin, service.began);
    const held = "location = /live/parts.m3u8 { proxy_pass http://127.0.0.1:8081; }";
    await Nginx.start(
      host,
      `log_format bytes "$remote_addr $status $body_bytes_sent $request_uri";
       types { application/vnd.apple.mpegurl m3u8; }
       gzip on; gzip_proxied any; gzip_types application/vnd.apple.mpegurl;
       server {
         root ${root}; access_log ${root}/access.log bytes;
         add_header Access-Control-Allow-Origin * always; add_header Cache-Control no-store;
         if ($request_uri ~ ^/(?<token>viewer-[^/]+)/) { rewrite ^/[^/]+(.*) $1; }
         if ($token) { set $suffix "${options.hasQueries === false ? "" : "?token=$token"}"; }
         sub_filter_types application/vnd.apple.mpegurl; sub_filter_once off;
         uninitialized_variable_warn off;
         ${options.nginx ?? ""}
         sub_filter ".ts" ".ts$suffix"; sub_filter ".m4s" ".m4s$suffix";
         ${packager.servesPlaylists ? held : ""}
       }`,
    );
    while (!existsSync(`${root}/live/master.m3u8`)) await sleep(50);
    return service;
  }

  /** The playlist's address for the viewer with this `token`, or with none for the origin. */
  url(token) {
    return `http://${this.host.ip}${token ? `/viewer-${token}` : ""}/live/master.m3u8`;
  }

  /** Waits until the clip has run for this long. */
  at(seconds) {
    return sleep(Math.max(0, this.began + 1000 * seconds - Date.now()));
  }

  /** The bytes that a viewer's `url` stands for. */
  read(url) {
    return readFileSync(this.root + new URL(url).pathname.replace(/^\/viewer-[^/]+/, ""));
  }

  requests() {
    const lines = readFileSync(`${this.root}/access.log`, "utf8").split("\n").slice(0, -1);
    const read = ([ip, status, bytes, uri]) => ({ ip, status: +status, bytes: +bytes, uri });
    return lines.map((line) => read(line.split(" ")));
  }
}
