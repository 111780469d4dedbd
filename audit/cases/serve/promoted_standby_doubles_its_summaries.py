"""The first server dies early in a match, and the standby sends the rest. After the end, the standby is started again
without --standby-for, to take the first one's place. The match's "summary stays". Control: a restart with the same
flags.
"""

import time

from _serve import Viewer, encode, failed, pair, verdict

first, standby = pair("pair", 1)
match = first.add("derby")
encoder, viewer = encode("encoder", match, seconds=25), Viewer("viewer", match["link"])
first.await_state("derby", "live")
time.sleep(2)
first.kill()
encoder.wait(40)
standby.stream("end", "derby")
time.sleep(12)


def figures():
    return [standby.show("derby")["summary"][it] for it in ("played_bytes", "sent_bytes", "viewer_hours")]


at_end = figures()
standby.terminate(), standby.start().ready()
restarted = figures()
standby.role = []
standby.terminate(), standby.start().ready()
promoted = figures()
print(f"the viewer played {sum(it['bytes'] for it in viewer.events() if it['event'] == 'played')} bytes")
print(
    f"played bytes, sent bytes and viewer-hours: {at_end} at the end, {restarted} after a restart, {promoted} after the"
    f" promotion"
)
if restarted != at_end or not at_end[0]:
    failed("the control changed")
verdict(promoted != at_end, "the standby's part is counted twice" if promoted != at_end else "the summary stays")
