"""An app whose link pins one key asks for a paid stream's objects at a server that shows another (P65).

The link's pin is altered, which to the app is the same as somebody on its path. The control has the true link.
"""

import re
import time

from _kit import BOX, api, encoder, failed, serve, until, verdict

serve("server", "")
final = api("PUT", "streams/final", {"tickets": True})
encoder("red", final["publish"]["main"])
link = f"{final['link']}&ticket={api('POST', 'tickets', {'stream': 'final'})['ticket']}"
for name, its in ("misled", re.sub(r"pin=\w+", "pin=" + "0" * 32, link)), ("control", link):
    BOX.watch(name, its, "--peers", "none", output="/dev/null")


def has_played(name):
    return any(it["event"] == "played" for it in BOX.events(name))


if not until(lambda: has_played("control"), 30):
    failed("the control cannot watch")
time.sleep(5)
verdict(has_played("misled"), "whether an app fetches from a server that its link does not pin")
