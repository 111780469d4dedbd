"""A viewer waits 45 s for a match that has not begun, on a pair of servers. It must say that the match has not begun.

Control: the same on a lone server.
"""

import time

from _serve import Server, Viewer, failed, pair, said, verdict

servers = {"lone": Server("lone", 1).start().ready(), "pair": pair("pair", 2)[0]}
viewers = {tag: Viewer(tag + "-viewer", server.add("derby")["link"]) for tag, server in servers.items()}
time.sleep(47)
is_wrong = {}
for tag, viewer in viewers.items():
    lines = [it.split(": in ")[0] for it in said(viewer.name).splitlines() if ": in " in it][1:]
    wrong = [it for it in lines if "not begun" not in it]
    is_wrong[tag] = len(wrong) > 1 or not lines
    print(
        f"{tag}: {len(lines) - len(wrong)} of {len(lines)} status lines say that it has not begun. The others say"
        f" {sorted(set(wrong))}"
    )
if is_wrong["lone"]:
    failed("the control was not told")
verdict(
    is_wrong["pair"], "the only viewer is not told why there is no video" if is_wrong["pair"] else "the viewer is told"
)
