#!/usr/bin/env python3
"""Behind our nginx, HLS players of a new match get the playlist and the video of the last match of that name (P198,
P202, P246).

A paid match is ended, watched once as a replay, and removed with its recording. A free one is added, and twelve
players with no ticket wait for it to begin. In the control the second match has another name.
"""

import time

from _hls import FPS, Player, clip, failed, hls_replay, served, spans, together, verdict

clip(90)


def trial(name, second_name):
    site, _ = served(name, pair=False)
    site.publish(site.stream("add final --tickets"), 0, 16).wait(40)
    site.stream("end final")
    time.sleep(10)
    ticket = site.stream("ticket final")["ticket"]
    bought, _ = hls_replay(f"{site.edge}/final/hls/master.m3u8?ticket={ticket}", site.address(1))
    site.stream("remove final --delete-recording")
    site.publish(site.stream(f"add {second_name}"), 50)
    players = [Player(f"{site.edge}/{second_name}/hls/master.m3u8", site.address(10 + it)) for it in range(12)]
    time.sleep(25)
    if not bought or not all(it.frames for it in players):
        failed(f"{name}: not all played")
    wrong = [it for it in players if min(it.frames) < 40 * FPS]
    stopped = sum(it.last.is_ended for it in wrong)
    print(
        f"{name}: the paid match was {spans(bought)}; the next one's players got"
        f" {sorted({spans(it.frames) for it in players})}; {stopped} were told that it had ended"
    )
    return len(wrong)


control, wrong = together(lambda: trial("new-name", "semi"), lambda: trial("same-name", "final"))
if control:
    failed("the control's players got the wrong match")
verdict(wrong, f"{wrong} of 12 players with no ticket got the paid match, in place of their own")
