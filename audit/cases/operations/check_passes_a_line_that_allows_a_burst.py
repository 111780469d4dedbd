"""`swarmcast check` should fail a line that carries a first burst in full, and then 30% of the stream. Needs nft.
Control: the same broadcast with no limit, and with 5% loss, which it must pass."""
from rig import *

sh("ip link set lo mtu 1500 && nft add table ip rig && nft 'add chain ip rig in { type filter hook input priority 0; }'")
origin = Origin("origin", "--listen", "11.1.0.1:7350", "--cap", "20Mbit", kbit=2000)
time.sleep(4)


def passes(name, rule):
    sh("nft flush chain ip rig in" + (f" && nft add rule ip rig in udp sport 7350 {rule} drop" if rule else ""))
    stream = check(origin.link)[1]["viewer stream"]
    print(f"{name}: {stream['outcome']}: {stream['detail']}")
    return stream["outcome"] != "failed"


if not (passes("no limit", "") and passes("5% loss", "numgen random mod 100 lt 5")):
    failed("the control did not pass")
count = sum(passes(f"after {kb} kB", f"quota over {kb} kbytes limit rate over 75 kbytes/second burst 20 kbytes") for kb in (1150, 1300))
verdict(count, f"check passed {count} times of 2")
