"""`swarmcast watch` is given the link of an earlier broadcast at the same address. Within 40 s it should say that the link is for another broadcast, as the page does.
Control: the right link plays."""
import re

from rig import *

old = Origin("old", "127.0.0.1:7350")
old.kill()
origin, feed = Origin("new", "127.0.0.1:7350"), Feed(45)
feed.to(origin.name, origin)
right, wrong = Viewer("right", origin.link), Viewer("wrong", old.link)
feed.until(40)
has_exited = wrong.process.poll() is not None
stop_all()
if share(right.frames(), 10, 30) < 0.99:
    failed("the right link did not play")
is_told = re.search(r"(another|a different|an earlier) (broadcast|stream|key)", said("wrong"))
verdict(not is_told, f"after 40 s it {'has exited' if has_exited else 'still waits'}, and last said: {said('wrong').splitlines()[-1]}")
