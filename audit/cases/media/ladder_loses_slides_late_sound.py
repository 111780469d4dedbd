"""With --ladder, a slide show whose only sound begins late was not recorded whole. At a slide every 2 s the sound was
lost, and at one a second the pictures were too. The control has sound from the start.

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
        recording = s.stop(8).export()
        got, sent = [len(times(recording, it)) for it in ("v:0", "a:0")], [frames_on(it, packets) for it in (0x100, 0x101)]
        print(f"{name}: {got} of {sent} pictures and frames of sound were recorded")
        return all(a > 0.9 * b for a, b in zip(got, sent))
    return run


r = together(control=show("control", 50, 0), slow=show("slow", 50, 15), quick=show("quick", 25, 12))
verdict(r["control"], not (r["slow"] and r["quick"]))
