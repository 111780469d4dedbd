// Takes a track that has stopped out of a transport stream's tables, until it is back.
// A browser plays only what all of its tracks cover, so the other would stand still meanwhile.

import { isChromium } from "./engine.js";
import { packetsOf, pidOf, readTimestamps, unitStart } from "./ts-packets.js";

/** A track has stopped if there has been this much picture since its last packet. Muxers hold sound for up to 0.7 s. */
const SILENCE_S = 1;
/** The picture has stopped if there has been this much sound since it. With the swarm's delay, it is then about too old. */
const STILL_S = 5;
/** Slides that keep coming further apart than this are too old before their turn is over, and only break up the sound. */
const SLIDE_S = 3.5;
/** The same in Chromium, if neither the sound nor a B-frame waits for the next slide. See journal 704. */
const PROMPT_SLIDE_S = 4.5;
/** Sound is prompt if no generation brings more than this many seconds of it. */
const PROMPT_S = 1;
/** H.264 and H.265. */
const PICTURE_TYPES = [0x1b, 0x24];
/** MP3 in two versions, AAC in two framings, AC-3 and E-AC-3. */
const SOUND_TYPES = [0x03, 0x04, 0x0f, 0x11, 0x81, 0x87];
/** Opus is listed as private data, with a descriptor that names it. */
const PRIVATE_DATA = 0x06;
const OPUS_DESCRIPTOR = "\x05\x04Opus";
/** A private type, which mpegts.js ignores. It does not check a table's CRC. */
const IGNORED_TYPE = 0xff;
const PROGRAM_MAP = 0x02;
const CRC_BYTES = 4;

/** A view of each stream's entry in the program map that starts in `packet`, if one does. */
function* streamEntries(packet) {
  const payload = unitStart(packet);
  const table = payload?.subarray(1 + payload[0]);
  if (table?.[0] !== PROGRAM_MAP || (table[1] & 0xf0) !== 0xb0) return;
  const length = (at) => ((table[at] & 0x0f) << 8) | table[at + 1];
  const end = Math.min(3 + length(1) - CRC_BYTES, table.length);
  for (let at = 12 + length(10), next; at + 5 <= end; at = next) {
    next = at + 5 + length(at + 3);
    yield table.subarray(at, next);
  }
}

const isSound = (entry) =>
  SOUND_TYPES.includes(entry[0]) ||
  (entry[0] === PRIVATE_DATA && String.fromCharCode(...entry).includes(OPUS_DESCRIPTOR));

/** Picks out the packets of the first program, which is the one that mpegts.js plays. */
class FirstProgram {
  #mapPid;
  #pids = [];

  *packetsIn(bytes) {
    for (const packet of packetsOf(bytes)) {
      const pid = pidOf(packet);
      if (pid === 0) this.#readAssociation(unitStart(packet));
      const entries = pid === this.#mapPid ? [...streamEntries(packet)] : [];
      if (entries.length > 0) this.#pids = entries.map(pidOf);
      if (pid === (this.#mapPid ?? pid) || this.#pids.includes(pid)) yield packet;
    }
  }

  #readAssociation(payload) {
    const first = payload?.subarray(1 + payload[0] + 8);
    // Number 0 stands for the network's own table.
    const entry = first?.[0] === 0 && first[1] === 0 ? first.subarray(4) : first;
    if (entry?.length >= 4) this.#mapPid = pidOf(entry.subarray(1));
  }
}

export class SilenceFilter {
  #program = new FirstProgram();
  /** For each sound track's PID, the seconds of picture since its last packet. */
  #silences = new Map();
  #lastPicture;
  /** The PIDs that are left out. They change only at a keyframe, where a source can begin. */
  #leftOut = [];
  /** The seconds of sound since the last picture, and between that one and the one before. */
  #stills = [0, 0];
  #lastSound;
  /** The most sound in one generation since the last keyframe, and the sound in this one. In seconds. */
  #longestSound = 0;
  #soundSoFar = 0;
  #isReordered = false;
  /** Sound needs no keyframe, so a source can then begin anywhere. */
  isPictureLeftOut = false;

  /** Whether this is the PID of the sound that is played. */
  isPlayedSound(pid) {
    return pid === [...this.#silences.keys()].find((it) => !this.#leftOut.includes(it));
  }

  /** Edits the tables in a generation's `bytes`. Returns whether they now list other tracks than before. */
  apply(bytes, keyframe) {
    const listing = () => String([this.isPictureLeftOut, this.#leftOut]);
    const before = listing();
    if (keyframe) this.#leftOut = [...this.#stoppedInTheWay()];
    if (keyframe) this.isPictureLeftOut = this.#stills.every((it) => it > this.#longestSlide);
    else this.isPictureLeftOut ||= this.#stills[0] > STILL_S;
    if (keyframe) this.#longestSound = 0;
    this.#soundSoFar = 0;
    for (const packet of this.#program.packetsIn(bytes)) {
      this.#notePacket(packet);
      const entries = [...streamEntries(packet)];
      if (entries.length > 0) this.#editMap(entries);
    }
    return listing() !== before;
  }

  get #longestSlide() {
    const isPrompt = this.#longestSound <= PROMPT_S && !this.#isReordered;
    return isPrompt && isChromium() ? PROMPT_SLIDE_S : SLIDE_S;
  }

  /** mpegts.js plays the first sound that is listed, so those after the first that goes on do not matter. */
  *#stoppedInTheWay() {
    for (const [pid, silence] of this.#silences) {
      if (silence <= SILENCE_S) return;
      yield pid;
    }
  }

  #notePacket(packet) {
    if (this.#silences.has(pidOf(packet))) this.#silences.set(pidOf(packet), 0);
    const isSound = this.#silences.has(pidOf(packet)) && this.isPlayedSound(pidOf(packet));
    const { kind, dts, pts } = readTimestamps(packet, isSound) ?? {};
    if (kind && isSound) {
      const seconds = dts > this.#lastSound ? Math.min(dts - this.#lastSound, SILENCE_S) : 0;
      this.#stills[0] += seconds;
      this.#longestSound = Math.max(this.#longestSound, (this.#soundSoFar += seconds));
      this.#lastSound = dts;
    }
    if (kind !== "video") return;
    this.#stills = [0, this.#stills[0]];
    this.#isReordered ||= pts !== dts;
    const step = dts - this.#lastPicture;
    this.#lastPicture = dts;
    // A jump in the timestamps says nothing about the sound, so one step is never enough.
    const counted = step > 0 ? Math.min(step, SILENCE_S / 2) : 0;
    this.#silences.forEach((silence, pid) => this.#silences.set(pid, silence + counted));
  }

  #editMap(entries) {
    const sounds = entries.filter(isSound);
    // An entry has its PID where a packet does.
    this.#silences = new Map(sounds.map(pidOf).map((pid) => [pid, this.#silences.get(pid) ?? 0]));
    for (const entry of sounds) if (this.#leftOut.includes(pidOf(entry))) entry[0] = IGNORED_TYPE;
    const pictures = entries.filter(([type]) => PICTURE_TYPES.includes(type));
    // Radio has no picture to miss.
    if (pictures.length === 0) this.#stills = [0, 0];
    if (this.isPictureLeftOut) pictures.forEach((entry) => (entry[0] = IGNORED_TYPE));
  }
}
