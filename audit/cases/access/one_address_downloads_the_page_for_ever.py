"""Nothing at nginx limits how often one address downloads the page's scripts.

The control is that a crowd behind one address gets them, and that another address does afterwards.
"""

import http.client
import os

from _kit import EDGE, ask, failed, nginx, origin, until, verdict

# All addresses share a limit that goes by the budget. This one allows 10,000 requests, so only the address's own binds.
origin("match", "red", f"--page {os.path.abspath('web/dist')} --edge http://{EDGE} --edge-budget 40Mbit", 60)
nginx("match/edge-nginx.conf")
if not until(lambda: ask(EDGE, "/swarmcast.wasm", "11.6.0.1")[0] == 200, 20):
    failed("there is no page")
connection, answers = http.client.HTTPConnection(EDGE, timeout=10, source_address=("11.5.0.1", 0)), []
for _ in range(6000):
    connection.request("HEAD", "/swarmcast.wasm")
    with connection.getresponse() as reply:
        answers.append(reply.status)
if set(answers[:3000]) != {200} or ask(EDGE, "/swarmcast.wasm", "11.6.0.1")[0] != 200:
    failed("honest visitors were refused")
verdict(429 not in answers, f"{answers.count(200)} of {len(answers)} were answered")
