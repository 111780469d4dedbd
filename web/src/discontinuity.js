// Finds where a transport stream's timestamps jump, as they do when an encoder starts again.

const PACKET_BYTES = 188;
const TICKS_PER_S = 90_000;
/** A longer step forward is a jump. Audio is continuous, but video may be a slide show. */
const MAX_STEP_S = { audio: 2, video: 10 };

/** The decoding time of the audio or video PES packet that starts in `packet`, if one does. */
function readTimestamp(packet) {
  if (!(packet[1] & 0x40)) return undefined;
  const pes = packet.subarray(packet[3] & 0x20 ? 5 + packet[4] : 4);
  const isMedia = pes[0] === 0 && pes[1] === 0 && pes[2] === 1 && pes[3] >= 0xc0 && pes[3] <= 0xef;
  // The DTS follows the PTS, and is left out when they are equal.
  const [a, b, c, d, e] = pes.subarray(pes[7] & 0x40 ? 14 : 9);
  if (!isMedia || !(pes[7] & 0x80) || e === undefined) return undefined;
  const ticks = (a & 0x0e) * 2 ** 29 + ((b << 22) | ((c >> 1) << 15) | (d << 7) | (e >> 1));
  return { kind: pes[3] < 0xe0 ? "audio" : "video", seconds: ticks / TICKS_PER_S };
}

/** A PCR with the discontinuity indicator, which is how the origin marks a change of encoder. */
const announcesNewClock = (packet) =>
  (packet[3] & 0x20) !== 0 && packet[4] > 0 && (packet[5] & 0x90) === 0x90;

export class DiscontinuityDetector {
  /** The last decoding time on each PID. */
  #last = new Map();

  /** Whether the timestamps in these whole packets fail to follow on from those before. */
  jumps(bytes) {
    let hasJumped = false;
    for (let at = 0; at + PACKET_BYTES <= bytes.length; at += PACKET_BYTES) {
      const packet = bytes.subarray(at, at + PACKET_BYTES);
      hasJumped ||= announcesNewClock(packet);
      const timestamp = readTimestamp(packet);
      if (!timestamp) continue;
      const pid = ((packet[1] & 0x1f) << 8) | packet[2];
      const step = timestamp.seconds - (this.#last.get(pid) ?? timestamp.seconds);
      if (step < 0 || step > MAX_STEP_S[timestamp.kind]) {
        // The other tracks will jump too, and that is the same discontinuity.
        this.#last.clear();
        hasJumped = true;
      }
      this.#last.set(pid, timestamp.seconds);
    }
    return hasJumped;
  }
}
