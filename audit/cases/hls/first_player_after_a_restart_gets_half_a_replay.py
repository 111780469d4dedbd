"""The first server is killed 16 s into a match of 40 s, and starts again on its own disk after the end. Both servers
have been up for 20 s when the first player asks nginx for the replay. It gets a finished playlist that lacks the
standby's part.

"The HLS replay has all that the log has, even after a takeover, a server's return" (P251, P413). In the control,
something else has asked the first server for that match's old video before.
"""

import time

from _hls import clip, failed, get, hls_replay, lacking, served, spans, together, verdict

clip(40, gop=25, kbit=150)


def trial(name, is_asked_before):
    site, derby = served(name)
    encoder = site.publish(derby)
    time.sleep(16)
    site.kill("A")
    encoder.wait(60)
    site.stream("end derby", "B")
    time.sleep(6)
    site.start("A")
    time.sleep(5)
    if is_asked_before:
        get(site.url["A"] + "/derby/rewind/lease?at=0&rendition=0")
    time.sleep(15)
    frames, playlist = hls_replay(derby["hls"], site.address(1))
    print(f"{name}: the player got {spans(frames)}, with ENDLIST {playlist.is_ended}")
    return lacking(frames, 20, 39)


control, *missing = together(*[lambda n=n: trial(f"first-{n}" if n else "control", not n) for n in range(4)])
if control:
    failed("the control's replay is not whole")
verdict(any(missing), f"the first players' replays lack {missing} s of the 19 that were checked")
