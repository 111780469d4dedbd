"""With no declared rate, a cap that is too low for the match should be refused in a long quiet passage too.
Control: the same cap is accepted once `bitrate` says that the stream is slower now."""
from rig import *

edit = lambda lines: open(path("origin.toml"), "w").write(f"[origin]\n{lines}\n")
edit('cap = "20Mbit"')
origin = Origin("origin", "127.0.0.1:7350", "--config", "origin.toml", cap=None)
feed = Feed(145, kbit=2000)
feed.to(origin.name, origin)
feed.until(35)
feed.options = {"kbit": 200}
feed.until(125)
is_taken = lambda: wait_for(lambda: "The cap is now" in said(origin.name), 5)
edit('cap = "1.8Mbit"')
is_accepted = is_taken()
edit('cap = "1.8Mbit"\nbitrate = "300kbit"')
if not is_taken():
    failed("the control went wrong: " + said(origin.name)[-300:])
verdict(is_accepted, f"after 35 s at 2 Mbit/s and 90 s at 0.2, a cap of 1.8Mbit was {'accepted' if is_accepted else 'refused'}")
