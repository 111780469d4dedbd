"""One address that downloads the page again and again takes nginx over the edge's budget (P49).

The control is one download.
"""

import os
import time

from _kit import EDGE, ask, failed, nginx, origin, until, verdict

IN_TEN_SECONDS = 4e6 * 10 / 8
origin("match", "red", f"--page {os.path.abspath('web/dist')} --edge http://{EDGE} --edge-budget 4Mbit", 60)
nginx("match/edge-nginx.conf")


def download():
    status, _, body = ask(EDGE, "/swarmcast.wasm", "11.5.0.1")
    return len(body) * (status == 200)


drawn, end = until(download, 20), time.time() + 10
if not 0 < drawn < IN_TEN_SECONDS:
    failed(f"one download had {drawn} bytes")
while drawn <= 2 * IN_TEN_SECONDS and time.time() < end:
    drawn += download()
verdict(drawn > IN_TEN_SECONDS, f"it drew {drawn / IN_TEN_SECONDS:.0%} of ten seconds of the budget")
