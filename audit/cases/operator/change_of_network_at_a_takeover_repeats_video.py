"""The origin dies, and a standby that never heard it starts on a feed that is about 6 s behind. A viewer should then
skip 8 s. One whose address changes at that moment plays those seconds twice. P10, P143, P418.

The control keeps its address.
"""

import time

from _common import BOX, KEY, clip, encoder, failed, origin, pictures, said, sh, stop, verdict, wait_for

clip(seconds=45)
number = {it: n for n, it in enumerate(pictures("clip.mp4")[0])}
FIRST, SECOND = "11.1.0.1:7350", "11.1.1.1:7350"
first, link, _ = origin(
    "a", "--cap", "30Mbit", "--listen", FIRST, "--standby", SECOND, "--input", "rtmp://127.0.0.1:1935"
)
encoder("encoder", f"rtmp://127.0.0.1:1935/live/{KEY}")
viewers = [BOX.watch("control", link, "--listen", "11.20.0.1:0"), BOX.watch("moved", link)]
time.sleep(21.3)
stop(first)
sh("ip address add 11.200.0.1/32 dev lo && ip route add local 11.1.0.0/16 dev lo src 11.200.0.1")
wait_for(lambda: "network has changed" in said("moved"), 3)
origin(
    "b",
    "--cap",
    "30Mbit",
    "--listen",
    SECOND,
    "--standby-for",
    FIRST,
    "--input",
    "rtmp://127.0.0.1:1936",
    "--key",
    "a/key",
)
encoder("encoder", f"rtmp://127.0.0.1:1936/live/{KEY}", before=["-ss", "16"])
time.sleep(20)
[it.terminate() for it in viewers], [it.wait(10) for it in viewers]
twice = {}
for name in ["control", "moved"]:
    shown = [number[it] for it in pictures(name + ".ts")[0] if it in number]
    max(shown) > 700 or failed(f"{name} did not follow the standby")
    twice[name] = len(shown) - len(set(shown))
    print(f"{name}: jumps between pictures {[(a, b) for a, b in zip(shown, shown[1:], strict=False) if b != a + 1]}")
if twice["control"]:
    failed("the control repeated video")
verdict(twice["moved"], f"{twice['moved']} pictures were played twice")
