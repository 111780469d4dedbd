"""At the end of a full paid match, HLS players who are behind are told `full`, and never see the rest.

Buyers fill the cap, and play from 38 s behind, a segment every 2 s, with no pause. After the end
each segment needs a place in the replay's budget, which has fewer.
In the control the encoder stops, but the match does not end.
"""

import time

from _hls import BINARY, FPS, Feed, Playlist, Site, clip, failed, get, sh, together, variants, verdict

FRAMES = clip(70)


def trial(name, end_after):
    flags = f"--hls --rewind 1h --end-after {end_after} --require-tickets"
    site = Site(name, flags, pair=False, edge=False, cap="12Mbit")
    site.start("A")
    sell = f"{BINARY} ticket --key {name}.key --data {site.data('A')}"
    tickets = [sh(sell).strip().split("ticket=")[1] for _ in range(24)]
    Feed(FRAMES[: 50 * FPS], site.inputs()).until(38)

    def play(nth):
        """A dot for each segment, or the first letter of its refusal."""
        time.sleep(nth / 10)
        address, playlist, record = site.address(nth + 1), None, ""
        urls = variants(f"{site.url['A']}/hls/master.m3u8?ticket={tickets[nth]}", address, 1)[1]
        began = time.time()
        for at in range(24 if urls else 0):
            time.sleep(max(0, began + 2 * at - time.time()))
            if not (playlist and playlist.is_ended) and (answer := get(urls[0], address))[0] == 200:
                playlist = Playlist(*answer[1:])
            if playlist:
                status, body, _ = get(playlist.segments[playlist.first + at][0], address)
                record += "." if status == 200 else body[:1].decode()
        return record

    records = [it for it in together(*[lambda nth=nth: play(nth) for nth in range(24)]) if it]
    refused = [it for it in records if "f" in it]
    print(f"{name}: {len(refused)} of {len(records)} were turned away: {refused}")
    return len(refused)


control, ended = together(lambda: trial("goes-on", 900), lambda: trial("ends", 2))
if control:
    failed("the control turned players away")
verdict(ended, f"{ended} were turned away")
