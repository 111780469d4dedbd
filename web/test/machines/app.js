// A native viewer, `swarmcast watch`, judged by the bytes that it hands to a player.

import { createHash } from "node:crypto";
import { openSync } from "node:fs";
import { SWARMCAST } from "../rig/broadcast.js";
import { FRAMES_PER_S, TS_PACKET, VIDEO_PID } from "../rig/clip.js";

/** Takes a transport stream, and calls `onFrame(digest, at)` with each frame's coded picture. */
export class FrameReader {
  #onFrame;
  #unread = Buffer.alloc(0);
  #hash;
  #lastAt;

  constructor(onFrame) {
    this.#onFrame = onFrame;
  }

  push(chunk, at) {
    let bytes = Buffer.concat([this.#unread, chunk]);
    for (; bytes.length >= TS_PACKET; bytes = bytes.subarray(TS_PACKET)) {
      const header = bytes.readUInt16BE(1);
      if ((header & 0x1fff) !== VIDEO_PID) continue;
      let payload = bytes[3] & 0x20 ? 5 + bytes[4] : 4;
      if (header & 0x4000) {
        this.end();
        this.#hash = createHash("md5");
        // A viewer may rewrite the time stamps.
        payload += 9 + bytes[payload + 8];
      }
      this.#hash?.update(bytes.subarray(payload, TS_PACKET));
      this.#lastAt = at;
    }
    this.#unread = bytes;
  }

  end() {
    if (this.#hash) this.#onFrame(this.#hash.digest("base64"), this.#lastAt);
    this.#hash = undefined;
  }
}

/** Each frame's number, by its digest. */
export function indexFrames(clip) {
  const numbers = new Map();
  const reader = new FrameReader((digest) => numbers.set(digest, numbers.size));
  reader.push(clip);
  reader.end();
  return numbers;
}

export class App {
  #process;

  static create(computer, host, machine, plays) {
    return Object.assign(new App(), { computer, host, machine, plays });
  }

  start() {
    const { folder, record, frameNumbers } = this.machine;
    const flags = ["--output", "-", "--no-port-mapping"];
    if (this.host.freeloads) flags.push("--no-upload");
    this.log ??= openSync(`${record.folder}/app-${this.host.id}.log`, "w");
    this.#process = this.computer.spawn(SWARMCAST, ["watch", folder.text("link"), ...flags], {
      stdio: ["ignore", "pipe", this.log],
      env: { ...process.env, SSL_CERT_FILE: folder.path("tls.pem") },
    });
    const keyframeEvery = (folder.plan.keyframeEvery * FRAMES_PER_S) / 1000;
    let [needed, latest] = [];
    // A frame that was cut short, or has a wrong byte, has no number, and spoils those after it.
    const reader = new FrameReader((digest, at) => {
      const frame = frameNumbers.get(digest);
      if (frame <= latest) record.write("backwards", { host: this.host.id, at, frame });
      latest = frame ?? latest;
      if (frame === undefined || (frame !== needed && frame % keyframeEvery !== 0)) return;
      needed = frame + 1;
      this.plays.add(at, frame);
    });
    this.#process.stdout.on("data", (chunk) => reader.push(chunk, record.now()));
  }

  leave() {
    this.#process.kill("SIGTERM");
  }

  crash() {
    this.#process.kill("SIGKILL");
  }

  pause() {
    this.#process.kill("SIGSTOP");
  }

  resume() {
    this.#process.kill("SIGCONT");
  }
}
