"""A viewer who brings a competition's ticket to a free match is now and then refused for good, as `ticket-invalid`.

The front page passes such a ticket on to every match. The refusal is final if it comes before the signed time, which is
what says that the match is free. Viewers come ten at a time. The control has no ticket. It breaks P17.
"""

import os
import time

from _kit import BOX, api, encoder, failed, said, serve, until, verdict

serve("server")
api("PUT", "streams/final", {"tickets": True, "competition": "league"})
friendly, ticket = api("PUT", "streams/friendly", {}), api("POST", "tickets", {"competition": "league"})["ticket"]
encoder("blue", friendly["publish"]["main"])
time.sleep(6)
AT_ONCE = int(os.environ.get("AT_ONCE", "10"))


def trial(name, link):
    played = refused = 0
    for turn in range(60 // AT_ONCE):
        viewers = {f"{name}{turn}-{nth}": f"11.{5 + turn}.{nth}.1:0" for nth in range(AT_ONCE)}
        viewers = {it: BOX.watch(it, link, "--listen", at, output="/dev/null") for it, at in viewers.items()}
        plays = lambda it: any(event["event"] == "played" for event in BOX.events(it))  # noqa: E731
        until(lambda: all(plays(it) or process.poll() is not None for it, process in viewers.items()), 10, 0.1)  # noqa: B023
        played += sum(map(plays, viewers))
        refused += sum("the ticket is not good" in said(it) for it in viewers)
        for process in viewers.values():
            process.terminate()
    return played, refused


control, holders = trial("plain", friendly["link"]), trial("holder", f"{friendly['link']}&ticket={ticket}")
if control != (60, 0):
    failed(f"the control gave {control}")
print("control: 60 of 60 viewers with no ticket played")
verdict(
    holders[1],
    f"of 60 with the competition's ticket, {holders[0]} played, and {holders[1]} were told that it is not good, and"
    f" exited",
)
