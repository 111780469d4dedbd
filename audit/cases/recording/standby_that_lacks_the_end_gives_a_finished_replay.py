"""Known issue 4251. Under `serve`, UDP between the servers fails 10 s into a match of 24 s, whose encoder reaches only
the first. The match is ended. A player that asks the standby must get the whole replay or a refusal, since it never
asks for a finished playlist again. Control: UDP passes. """

import os
import sys
import time

sys.path.insert(1, os.path.abspath("audit/cases/hls"))
from _hls import Site, clip, failed, hls_replay, lacking, sh, spans, together, verdict  # noqa: E402

SECONDS = 24
clip(SECONDS)


def trial(name):
    site = Site(name, "--hls --rewind 1h", command="serve", edge=False)
    site.start("A"), site.start("B"), time.sleep(4)
    encoder = site.publish(site.stream("add derby"), to=("main",))
    time.sleep(10)
    for machine, other in ("AB", "BA") if name != "control" else ():
        rule = f"type filter hook input priority 0; ip saddr {site.ip[other]} ip protocol udp drop;"
        sh(f"{site.enter[machine]} nft 'table ip cut {{ chain in {{ {rule} }}; }}'")
    encoder.wait(60), time.sleep(1), site.stream("end derby"), time.sleep(8)
    whole, _ = hls_replay(site.url["A"] + "/derby/hls/master.m3u8")
    if lacking(whole, 2, SECONDS - 2):
        failed(f"{name}: the first server's replay is {spans(whole)}")
    frames, playlist = hls_replay(site.url["B"] + "/derby/hls/master.m3u8")
    print(
        f"{name}: the first server gave {spans(whole)}; the standby gives {spans(frames)}, ENDLIST {playlist.is_ended}"
    )
    return lacking(frames, 2, SECONDS - 2) if playlist.is_ended or name == "control" else 0


control, missing = together(lambda: trial("control"), lambda: trial("parted"))
if control:
    failed("the control's replay is not whole")
verdict(missing, f"the standby's finished playlist lacks {missing} s of the {SECONDS - 4} that were checked")
