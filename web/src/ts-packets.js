// Reads the little that the page needs from MPEG-TS packets.

export const PACKET_BYTES = 188;
const TICKS_PER_S = 90_000;

/** Views of the whole packets in `bytes`. */
export function* packetsOf(bytes) {
  for (let at = 0; at + PACKET_BYTES <= bytes.length; at += PACKET_BYTES) {
    yield bytes.subarray(at, at + PACKET_BYTES);
  }
}

export const pidOf = (packet) => ((packet[1] & 0x1f) << 8) | packet[2];

export const payloadOf = (packet) => packet.subarray(packet[3] & 0x20 ? 5 + packet[4] : 4);

/** The payload, if a PES packet or a table starts in it. */
export const unitStart = (packet) => (packet[1] & 0x40 ? payloadOf(packet) : undefined);

const readSeconds = ([a, b, c, d, e]) =>
  ((a & 0x0e) * 2 ** 29 + ((b << 22) | ((c >> 1) << 15) | (d << 7) | (e >> 1))) / TICKS_PER_S;

/** Whether its payload is padded out, as only the last of a PES packet's need be. */
export function isPadded(packet) {
  const [length, flags] = packet.subarray(4);
  if ((packet[3] & 0x30) !== 0x30) return false;
  return length === 0 || flags === 0 || (!(flags & 0x0f) && length > (flags & 0x10 ? 7 : 1));
}

/**
 * The `kind`, `dts` and `pts` in seconds of the audio or video PES packet that starts in `packet`, if one does.
 * Opus and AC-3 look like private data, so they count only if the packet `isSound` by the program map.
 */
export function readTimestamps(packet, isSound = false) {
  const pes = unitStart(packet);
  if (!pes) return undefined;
  const isMediaStream = isSound || (pes[3] >= 0xc0 && pes[3] <= 0xef);
  const isMedia = pes[0] === 0 && pes[1] === 0 && pes[2] === 1 && isMediaStream;
  // The DTS follows the PTS, and is left out when they are equal.
  const dts = pes.subarray(pes[7] & 0x40 ? 14 : 9);
  if (!isMedia || !(pes[7] & 0x80) || dts.length < 5) return undefined;
  const kind = isSound || pes[3] < 0xe0 ? "audio" : "video";
  return { kind, dts: readSeconds(dts), pts: readSeconds(pes.subarray(9)) };
}
