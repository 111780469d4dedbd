"""An origin comes back on a copy of the survivor's folder, with its own config file, which nobody has edited. A seller
that was dropped on the survivor then sells again there, and one that was added there is refused (P63, P68).

docs/broadcaster/operating.md: "Bring the first origin back on any disk that has the `key`", and "Adding or dropping a
seller on either origin holds on both". The control is the same copy without `sellers.json`.
"""

import time

from _common import failed, sh, verdict
from _sellers import pair, start


def attempt(nth, left_out):
    first, standby = pair(nth)
    start(first.configure("other"), standby.configure("other"))
    first.kill()
    standby.await_air()
    standby.configure("shop")
    time.sleep(3)
    if standby.admits("other") or not standby.admits("shop"):
        failed("the survivor did not follow its file")
    sh(f"rm -r {first.name}; cp -a {standby.name} {first.name}; cd {first.name}; rm -f {left_out}")
    first.start()
    first.await_partner()
    first.kill()  # So that only the survivor answers.
    found = {"dropped": standby.admits("other"), "added": standby.admits("shop")}
    print(f"left out: {left_out or 'nothing'}; whose tickets play: {found}; warnings: {standby.warnings()}", flush=True)
    standby.kill()
    return found


SOUND = {"dropped": False, "added": True}
if attempt(1, "sellers.json") != SOUND:
    failed("the control changed the sellers")
found = attempt(2, "")
verdict(found != SOUND, f"after the copy, whose tickets play: {found}")
