"""With --ladder, a slide show whose only sound begins late lacks the first half second of it in the recording.
The control has sound from the start, and must be whole. All must have every picture and nine tenths of the sound.

    python3 ladder_loses_slides_late_sound.py target/release/swarmcast
"""
from media_rig import *

seal()


def show(name, every, sound_from):
    ffmpeg(f"{picture('160x90')} {tone()} -t 40 {X264} -g 1 -bf 0 -af atrim=start={sound_from} -c:a aac "
           f"-max_interleave_delta 100000 -pes_payload_size 0 {name}.ts")
    packets = slides(f"{name}.ts", every)

    def run():
        s = Show(name, "udp", "--ladder", "300kbit", watch=None)
        s.send_udp(packets)
        recording = s.stop(8).sent()
        got, sent = [len(times(recording, it)) for it in ("v:0", "a:0")], [frames_on(it, packets) for it in (0x100, 0x101)]
        print(f"{name}: {got} of {sent} pictures and frames of sound were recorded")
        return got[0] == sent[0] and got[1] > 0.9 * sent[1], got[1] >= sent[1] - 2
    return run


r = together(control=show("control", 50, 0), slow=show("slow", 50, 15), quick=show("quick", 25, 12))
verdict(r["control"][1] and all(it[0] for it in r.values()), not all(it[1] for it in r.values()))
