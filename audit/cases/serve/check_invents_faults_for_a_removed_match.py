"""A healthy pair. A paid match is removed, and `swarmcast check` is run on its link.

It should say that the match is over, and find nothing wrong with the servers. Control: the match is ended.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from _pair import failed, pair, verdict
from rig import check

first, standby = pair("pair", 1)


def false_findings(command):
    first.add(command, tickets=True)
    link = first.call("POST", "tickets", {"stream": command})[1]["link"]
    first.stream(command, command)
    time.sleep(3)
    findings = check(link)[1]
    wrong = {
        name: it for name, it in findings.items() if it["outcome"] == "failed" and it["check"] in ("tickets", "partner")
    }
    for name, it in wrong.items():
        print(f"{command}: {name}: {it['detail']}. {it.get('remedy', '')}")
    return len(wrong)


control, wrong = ThreadPoolExecutor(2).map(false_findings, ["end", "remove"])
if control:
    failed("the control has such findings too")
verdict(wrong, f"{wrong} false findings")
