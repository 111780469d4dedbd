// Finds where a transport stream's timestamps jump, as they do when an encoder starts again.

import { packetsOf, pidOf, readTimestamps } from "./ts-packets.js";

/** A longer step forward is a jump. Audio is continuous, but video may be a slide show. */
const MAX_STEP_S = { audio: 2, video: 10 };

/** A PCR with the discontinuity indicator, which is how the origin marks a change of encoder. */
const announcesNewClock = (packet) =>
  (packet[3] & 0x20) !== 0 && packet[4] > 0 && (packet[5] & 0x90) === 0x90;

export class DiscontinuityDetector {
  /** The last decoding time on each PID. */
  #last = new Map();

  /** Whether the timestamps in these whole packets fail to follow on from those before. */
  jumps(bytes) {
    let hasJumped = false;
    for (const packet of packetsOf(bytes)) {
      hasJumped ||= announcesNewClock(packet);
      const timestamp = readTimestamps(packet);
      if (!timestamp) continue;
      const pid = pidOf(packet);
      const step = timestamp.dts - (this.#last.get(pid) ?? timestamp.dts);
      if (step < 0 || step > MAX_STEP_S[timestamp.kind]) {
        // The other tracks will jump too, and that is the same discontinuity.
        this.#last.clear();
        hasJumped = true;
      }
      this.#last.set(pid, timestamp.dts);
    }
    return hasJumped;
  }
}
