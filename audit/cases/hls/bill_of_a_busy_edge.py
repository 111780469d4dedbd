"""The bill is over 3% from nginx's log when the edge is busy (P192).

Players make about a thousand requests a second for a minute, on connections that they keep. Half way, the first origin
is paused for good. No request for what nginx already has may wait for it.

It runs four times, and each must be within 3%.
"""

import http.client
import signal
import time
from urllib.parse import urlsplit

from _hls import Feed, Playlist, Site, clip, failed, insist, together, variants, verdict

FRAMES = clip(90)


def play(segment):
    """Returns its longest wait."""
    connection, waits, ends = http.client.HTTPConnection(segment.netloc, timeout=20), [], time.time() + 60
    while (began := time.time()) < ends:
        connection.request("GET", segment.path)
        if len(connection.getresponse().read()) < 10_000:
            failed("a segment was refused")
        waits.append(time.time() - began)
        time.sleep(0.01)
    return max(waits)


def pause(site):
    time.sleep(30)
    site.process["A"].send_signal(signal.SIGSTOP)
    return 0


def trial(name):
    """The longest wait, and the bill as a share of nginx's bytes."""
    site = Site(name, "--hls --rewind 1h")
    for machine in "AB":
        site.start(machine)
    site.nginx()
    Feed(FRAMES, site.inputs()).until(12)
    playlist = Playlist(*insist(variants(site.edge + "/hls/master.m3u8")[1][0])[1:])
    segment = urlsplit(playlist.segments[max(playlist.segments)][0])
    longest = max(together(lambda: pause(site), *[lambda: play(segment)] * 16))
    time.sleep(8)
    log = site.edge_log()
    share = site.bill("AB")["edge_bytes"] / sum(int(it[2]) for it in log)
    print(f"{name}: of {len(log)} requests the slowest took {longest:.2f} s, and the bill has {share:.1%}")
    for machine in "AB":
        site.kill(machine)
    return longest, share


waits, shares = zip(*(trial(f"site{nth}") for nth in range(4)), strict=True)
share = sum(shares) / len(shares)
worst = max(abs(it - 1) for it in shares)
verdict(
    worst > 0.03 or max(waits) > 1,
    f"the longest wait was {max(waits):.2f} s. The mean bill is {abs(share - 1):.1%} out, and the worst {worst:.1%}",
)
