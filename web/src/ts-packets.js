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

/** The `kind`, `dts` and `pts` in seconds of the audio or video PES packet that starts in `packet`, if one does. */
export function readTimestamps(packet) {
  const pes = unitStart(packet);
  if (!pes) return undefined;
  const isMedia = pes[0] === 0 && pes[1] === 0 && pes[2] === 1 && pes[3] >= 0xc0 && pes[3] <= 0xef;
  // The DTS follows the PTS, and is left out when they are equal.
  const dts = pes.subarray(pes[7] & 0x40 ? 14 : 9);
  if (!isMedia || !(pes[7] & 0x80) || dts.length < 5) return undefined;
  const kind = pes[3] < 0xe0 ? "audio" : "video";
  return { kind, dts: readSeconds(dts), pts: readSeconds(pes.subarray(9)) };
}
