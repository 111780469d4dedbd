"""nginx keeps an origin's yes for as long as that answers 404. So after a paid match is removed, and its recording
deleted, a player whose ticket has expired goes on getting its playlist and its video.

The control ends the match, and does not remove it. It breaks P282 and P526 (a yes is kept for 10 s, and 30 s more).
"""

import time

from _kit import WITH_EDGE, Player, api, encoder, failed, nginx, serve, stop, verdict

serve("server", f"{WITH_EDGE} --rewind 1h")
feeds = [
    encoder("red", api("PUT", f"streams/{it}", {"tickets": True})["publish"]["main"]) for it in ("ended", "deleted")
]
nginx("server/edge-nginx.conf")
time.sleep(15)
players = {"ended": Player("11.5.0.1"), "deleted": Player("11.6.0.1")}
for name, player in players.items():
    if player.sees(name, api("POST", "tickets", {"stream": name, "valid": "15s"})["ticket"]) != "red":
        failed(f"a buyer was told {player.answer}")
    player.step(100)
api("POST", "streams/ended/end")
api("DELETE", f"streams/{api('GET', 'streams/deleted')['id']}?recording=delete")
stop(*feeds)
for _ in range(21):
    time.sleep(5)
    for player in players.values():
        player.segments = {}
        player.step(100)
ended, deleted = players.values()
if ended.answer != "403 ticket-expired":
    failed(f"the control was told {ended.answer}")
print("control: 90 s after the ticket expired, the ended match answers 403 ticket-expired")
verdict(deleted.answer == "200", f"the deleted one answers {deleted.answer}, with {len(deleted.segments)} segments")
