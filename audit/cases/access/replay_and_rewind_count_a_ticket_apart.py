"""D6 and U28. One ticket has five addresses live, and five others on old video that is seconds behind. In the replay it
lets five more in after 90 s, and a player that is in goes on fetching once the ticket has expired.

The control is that each way refuses a sixth address by itself. It breaks P66, P67 and P282.
"""

import time

from _kit import BOX, ORIGIN, Player, failed, lease, listed, origin, origins_ticket, said, stop, until, verdict

_, feed = origin("match", "red", "--hls --require-tickets --rewind 1h")
link, ticket, made = BOX.read("match/link").strip(), origins_ticket("match", "--valid", "135s"), time.time()
time.sleep(12)
live = [Player(f"11.5.{nth}.1", ORIGIN).sees(ticket=ticket) for nth in range(6)].count("red")
newest = f"at={int(time.time() * 1000) - 4000}&rendition=0"
behind = [lease(ORIGIN, link, ticket, f"11.6.{nth}.1", newest)[0] for nth in range(6)].count(200)
if live != 5:
    failed(f"{live} of six played live")
stop(feed)
if not until(lambda: "plays the replay" in said("match"), 20):
    failed("there is no replay")
# Those who were let in last go on to the replay.
first = [Player(f"11.{6 if behind else 5}.{nth}.1", ORIGIN) for nth in range(6)]
first = {it: listed(*it.get(it.playlist)) for it in first if it.join(ticket=ticket)}
if len(first) != 5:
    failed(f"{len(first)} of six joined the replay")
for turn in range(19):
    playing = sum(bool(it.get(names[turn % len(names)])) for it, names in first.items())
    time.sleep(5)
playing += sum(Player(f"11.7.{nth}.1", ORIGIN).sees(ticket=ticket) == "red" for nth in range(6))
time.sleep(max(0, made + 147 - time.time()))
expired = sum(bool(it.get(names[0])) for it, names in first.items())
print("control: live HLS, and the replay, each let in five of six addresses")
verdict(
    live + behind > 5 or playing > 5 or expired,
    f"{live} addresses live and {behind} others rewound; {playing} in the replay; {expired} still fetched 12 s after"
    f" the expiry",
)
