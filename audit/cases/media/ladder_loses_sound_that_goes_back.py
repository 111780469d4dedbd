"""With --ladder, the timestamps jump back 50 s, and the sound's do so 0.6 s after the picture's.
The recording must have the sound from there to the next keyframe too, and the control must be whole.

    python3 ladder_loses_sound_that_goes_back.py target/release/swarmcast
"""
from media_rig import *

seal()
ffmpeg(f"{picture()} {tone()} -t 24 {X264} -g 50 -bf 0 -c:a aac -output_ts_offset 100 -pes_payload_size 0 in.ts")


def moved_back(packet, seconds):
    """The packet, with the time of any frame that begins in it made earlier. With no B-frames there is only a PTS."""
    if not packet[1] & 0x40:
        return packet
    at = len(packet) - len(payload(packet)) + 9
    field = int.from_bytes(packet[at:at + 5], "big")
    pts = ((field >> 33 & 7) << 30 | (field >> 17 & 0x7fff) << 15 | field >> 1 & 0x7fff) - seconds * 90000
    field = field & 0xf100010001 | pts >> 30 << 33 | (pts >> 15 & 0x7fff) << 17 | (pts & 0x7fff) << 1
    return packet[:at] + field.to_bytes(5, "big") + packet[at + 5:]


def show(name, jumps):
    """`jumps` says when each PID goes back."""
    packets = [(at, moved_back(p, 50) if at > jumps.get(pid(p), 99) else p) for at, p in timed_packets("in.ts")]

    def run():
        s = Show(name, "udp", "--ladder", "300kbit", watch=None)
        s.send_udp(packets)
        got, sent = len(times(s.stop(8).sent(), "a:0")), frames_on(0x101, packets)
        recorded = len(times(s.export(), "a:0"))
        print(f"{name}: of {sent} frames of sound, {got} were sent on and {recorded} recorded")
        return sent - min(got, recorded)
    return run


lost = together(control=show("control", {}), back=show("back", {0x100: 7.9, 0x101: 8.5}))
verdict(lost["control"] <= 5 and lost["back"] < 150, lost["back"] > 5)
