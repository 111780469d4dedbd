"""With no `--edge-log`, the bill is over 3% from nginx's log for an HLS player that goes back (P192).

The player takes the whole window at once. The control is the bill from that log.
"""

import time

from _hls import Feed, Playlist, Site, clip, failed, insist, variants, verdict, wait_for

site = Site("site", "--hls --rewind 1h --end-after 900", pair=False)
site.start("A")
site.nginx()
Feed(clip(20), site.inputs()).until(20)
playlist = Playlist(*insist(variants(site.edge + "/hls/master.m3u8")[1][0])[1:])
for url, *_ in playlist.segments.values():
    insist(url)
time.sleep(1.5)  # nginx writes its log once a second.


def shares(bill):
    log = site.edge_log()
    return bill["edge_bytes"] / sum(int(it[2]) for it in log), bill["edge_requests"] / len(log)


if shares(site.bill()) != (1, 1):
    failed("the bill from the log is not the log")
is_true = wait_for(lambda: all(abs(it - 1) <= 0.03 for it in shares(site.report())), 15)
verdict(not is_true, "the bill has {:.1%} of nginx's bytes, and {:.1%} of its requests".format(*shares(site.report())))
