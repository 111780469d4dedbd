"""At half-time HLS players are let in without limit, and what they fetch is not billed (P49, P192).

A newcomer holds a place in the replay's budget for 30 s. Its later requests go to the running origin, which wants no
lease while there is no video. So more are let in every 30 s. Each plays the window at its true speed, and goes back
to its start. The control does the same after the end.
"""

import threading
import time

from _hls import Feed, Playlist, Site, clip, failed, get, together, variants, verdict

FRAMES, BUDGET = clip(24), 6


def trial(name, end_after):
    site = Site(name, f"--hls --rewind 1h --end-after {end_after}", pair=False, budget=f"{BUDGET}Mbit")
    site.start("A")
    site.nginx()
    feed, fetched, counts = Feed(FRAMES, site.inputs()), [], []

    def play(url, address):
        for at in range(90):
            status, body, _ = get(url, address)
            if status == 200 and (segments := list(Playlist(body, url).segments.values())):
                fetched.append((time.time(), len(get(segments[at % len(segments)][0], address)[1])))
            time.sleep(2)

    for turn in range(4):
        feed.until(38 + 33 * turn)
        counts.append(0)
        for address in [site.address(1 + 20 * turn + it) for it in range(20)]:
            for url in variants(site.edge + "/hls/master.m3u8", address, 1)[1]:
                threading.Thread(target=play, args=(url, address), daemon=True).start()
                counts[-1] += 1
                break
            else:
                break
    time.sleep(23)
    rate = sum(size for at, size in fetched if at > time.time() - 20) * 8 / 20e6
    sent, billed = sum(size for _, size in fetched), site.bill()["edge_bytes"]
    print(f"{name}: {counts} were let in, and drew {rate:.1f} Mbit/s; {sent} bytes were sent, and {billed:.0f} billed")
    return rate


control, rate = together(lambda: trial("ended", 2), lambda: trial("half-time", 900))
if not 0 < control <= BUDGET:
    failed("the control is not sound")
verdict(rate > BUDGET, f"players drew {rate:.1f} Mbit/s of a budget of {BUDGET}")
