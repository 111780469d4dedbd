"""A viewer that misses the last seconds of a broadcast exits with 0, and reports none or only some of them. P1, P6,
P418.

"moved" sleeps through the last 3 s and wakes a second after the end on another network, as a laptop or an app does.
"asleep" sleeps through the last 12 s and wakes when only the replay is left.
The control sleeps as "moved" does, and keeps its address.
"""

import signal
import time

from _common import BOX, clip, failed, notes, origin, sh, verdict, wait_for

clip(seconds=24)
_, link, _ = origin("a", "--cap", "30Mbit", "--listen", "11.1.0.1:7350", "--input", "clip.mp4", "--rewind", "1h")
began = time.time()
viewers = {name: BOX.watch(name, link, "--listen", "11.20.0.1:0") for name in ["whole", "control", "asleep"]}
viewers["moved"] = BOX.watch("moved", link)


def at(second, number, *names):
    time.sleep(max(0, began + second - time.time()))
    for name in names:
        viewers[name].send_signal(number)


at(12, signal.SIGSTOP, "asleep")
at(21, signal.SIGSTOP, "control", "moved")
sh("ip address add 11.200.0.1/32 dev lo && ip route add local 11.1.0.0/16 dev lo src 11.200.0.1")
at(25, signal.SIGCONT, "control", "moved")
at(50, signal.SIGCONT, "asleep")
wait_for(lambda: all(it.poll() == 0 for it in viewers.values()), 45) or failed("a viewer did not end")


def accounted(name):
    """The first generation after all that its events name. A gap with no known end accounts for everything."""
    last = (BOX.events(name) or failed(f"{name} played nothing"))[-1]
    return float("inf") if "until" in last else int(last["generation"].rsplit("-", 1)[1]) + 1


silent = {name: max(0, accounted("whole") - accounted(name)) for name in viewers}
for name in viewers:
    print(f"{name}: {silent[name]} generations neither played nor reported. {notes(name)[-1]}")
if silent["control"]:
    failed("the control left some out")
verdict(any(silent.values()), f"unreported: {silent['moved']} after a move, and {silent['asleep']} after a sleep")
