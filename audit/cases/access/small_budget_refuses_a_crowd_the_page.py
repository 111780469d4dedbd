"""With a small budget, a crowd behind one address is refused the page's scripts. Release 0.6 gave them.

The control is that the crowd's first visitors get them.
"""

import http.client
import os

from _kit import EDGE, ask, failed, nginx, origin, until, verdict

origin("match", "red", f"--page {os.path.abspath('web/dist')} --edge http://{EDGE} --edge-budget 4Mbit", 60)
nginx("match/edge-nginx.conf")
if not until(lambda: ask(EDGE, "/swarmcast.wasm", "11.6.0.1")[0] == 200, 20):
    failed("there is no page")
connection, answers = http.client.HTTPConnection(EDGE, timeout=10, source_address=("11.5.0.1", 0)), []
for _ in range(6000):
    connection.request("HEAD", "/swarmcast.wasm")
    with connection.getresponse() as reply:
        answers.append(reply.status)
if set(answers[:100]) != {200}:
    failed("the first visitors were refused")
crowd, other = answers[:3000].count(200), ask(EDGE, "/swarmcast.wasm", "11.6.0.1")[0]
is_fair = crowd == 3000 and other == 200 and 429 in answers
print(f"{answers.count(200)} of {len(answers)} were answered")
verdict(not is_fair, f"so were {crowd} of a crowd's 3000, and another address got {other}")
