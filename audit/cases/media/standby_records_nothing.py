"""Both origins get all of a 30 s feed, and the first is killed half way. The standby alone must have every picture, and
the two folders together must have each one once. The control kills nobody, and asks only that the first has them all.

    python3 standby_records_nothing.py target/release/swarmcast
"""

import threading

from media_rig import X264, decoded, ffmpeg, picture, seal, timed_packets, together, tone, verdict
from recording_rig import pair

seal()
ffmpeg(f"{picture()} {tone()} -t 30 {X264} -g 50 -bf 0 -c:a aac in.ts")
SOURCE, PACKETS = decoded("in.ts"), timed_packets("in.ts")


def exports(name, kill_at):
    first, second = pair(name)
    if kill_at:
        threading.Timer(kill_at, first.origin.kill).start()
    together(a=lambda: first.send_udp(PACKETS), b=lambda: second.send_udp(PACKETS))
    files = first.stop(5).export(), second.stop().export(), first.export("both.ts", other=second)
    own, standbys, both = map(decoded, files)
    print(f"{name}: of {len(SOURCE)} pictures, the first has {len(own)}, the standby {len(standbys)}, both {len(both)}")
    return own, standbys, both


control, killed = exports("control", 0), exports("killed", 14.5)
verdict(control[0] == SOURCE != killed[0], any(it != SOURCE for it in (*control[1:], *killed[1:])))
