"""A pair with --hls, --rewind and our nginx. Nine seconds into a match the first server's network goes down. The
standby carries the rest, and the match is ended there. Then the network comes back. Nothing is restarted.

The replay "outlasts either machine", and one that lacks some "leaves the past to the other until it has caught up".
Each second a television asks the edge for it. A finished playlist is never fetched again. Control: a match that was
ended just before the network went down.
"""

import time

from _pair import encode, failed, join, part, sh, stop, verdict
from _replay import EDGE, footage, replay, servers, start

first, standby = servers("12Mbit")
source = footage(100, 1000)
start(first, standby)
encoder = encode("encoder", first.add("derby"), file=source)
encode("encoder", first.add("cup"), file=source)
first.await_state("derby", "live")
time.sleep(6)
first.call("POST", "streams/cup/end")
time.sleep(3)
part(first, standby)
rule = f"ip daddr {first.ip} tcp dport 1935 reject with tcp reset"
sh(f"nft 'table ip cut {{ chain out {{ type filter hook output priority 0; {rule}; }}; }}'")
time.sleep(75)
standby.call("POST", "streams/derby/end")
stop(encoder)
time.sleep(4)
whole = replay(standby.address)
if isinstance(whole, str) or whole < 70:
    failed(f"the standby's replay: {whole}")
join(first, standby)
first.await_state("derby", "over")
if replay(EDGE, "cup") != (control := replay(standby.address, "cup")) or isinstance(control, str):
    failed(f"the control's replay is not the standby's: {control}")
began, given = time.time(), []
while time.time() - began < 60 and given[-3:] != [whole] * 3:
    given.append(replay(EDGE))
    time.sleep(1)
print(f"the standby's replay has {whole} s. Televisions at the edge were given: {given}")
short = [it for it in given if not isinstance(it, str) and it < whole - 3]
verdict(
    short, f"{len(short)} televisions got a finished replay that is short, of {min(short, default=whole)} s in {whole}"
)
