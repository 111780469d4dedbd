"""One ticket lets five new addresses into live HLS every 30 s, on a lone origin.

P492: an address gives way after 90 s of silence, and at most once in five minutes. So in 100 s at most six may get in.
With --rewind a playlist has the whole window, so addresses that take turns all get the whole match.
The control does the same with `swarmcast watch`, on another ticket.
"""

import time

from _kit import BOX, ORIGIN, Player, failed, origin, origins_ticket, run, stop, until, verdict

origin("match", "red", "--hls --require-tickets --rewind 1h")
for_hls, link = origins_ticket("match"), run("ticket", "--data", "match").stdout.strip()
first = origins_ticket("match")
if not until(lambda: Player("11.5.0.1", ORIGIN).sees(ticket=first) == "red", 20):
    failed("a buyer cannot watch")
players, apps, began = [], [], time.time()
for turn in range(3):
    time.sleep(max(0, began + 38 * turn - time.time()))
    players.append([Player(f"11.{6 + turn}.{nth}.1", ORIGIN).sees(ticket=for_hls) for nth in range(7)].count("red"))
    names = {f"app{turn}-{nth}": f"11.{16 + turn}.{nth}.1:0" for nth in range(7)}
    running = [BOX.watch(name, link, "--listen", at, output="/dev/null") for name, at in names.items()]
    time.sleep(6)
    stop(*running)
    apps.append(sum(any(it["event"] == "played" for it in BOX.events(name)) for name in names))
if apps != [5, 0, 0]:
    failed(f"of each turn's seven apps, {apps} played")
print(f"control: of seven new addresses at 0, 38 and 76 s, {apps} played as apps")
verdict(sum(players) > 6, f"as HLS players, {players} did")
