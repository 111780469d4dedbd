"""A paid match is removed, with its recording, and a free one takes its name. Until the new one has video, nginx
answers its players with the old one's last playlist, and has the segments too. So someone with no ticket gets the paid
match.

That player waits for the new match with `swarmcast watch`, and asks for its playlist in the folder that it was given
at another free match. In the control the new match has another name. It breaks P198 and P246.
"""

import time

from _kit import BOX, WITH_EDGE, Player, api, clip, colour_of, encoder, failed, nginx, serve, stop, until, verdict

serve("server", f"{WITH_EDGE} --rewind 1h")
clip("red")
encoder("blue", api("PUT", "streams/friendly", {})["publish"]["main"])
nginx("server/edge-nginx.conf")


def trial(old, new, network):
    paid = api("PUT", f"streams/{old}", {"tickets": True})
    feed, ticket = encoder("red", paid["publish"]["main"]), api("POST", "tickets", {"stream": old})["ticket"]
    buyer, stranger, colours = Player(f"11.{network}.0.1"), Player(f"11.{network}.1.1"), []
    if not until(lambda: buyer.sees(old, ticket) == "red", 30) or stranger.sees("friendly") != "blue":
        failed(f"the buyer was told {buyer.answer}, and the other {stranger.answer}")
    for _ in range(8):
        time.sleep(2)
        buyer.step(100)
    api("DELETE", f"streams/{paid['id']}?recording=delete")
    stop(feed)
    time.sleep(15)
    BOX.watch(new, api("PUT", f"streams/{new}", {})["link"], output="/dev/null")
    time.sleep(3)
    folder = stranger.playlist.removeprefix("/friendly")
    for name in (old, new):
        stranger.playlist = f"/{name}{folder}"
        colours += map(colour_of, stranger.step(100))
    return colours.count("red"), len(buyer.segments)


control, reused = trial("semi", "juniors", 5), trial("derby", "derby", 6)
if control[0]:
    failed(f"the control got {control}")
print(f"control: with no ticket, 0 of the removed match's {control[1]} segments")
verdict(reused[0], f"with its name used again: {reused[0]} of {reused[1]}")
