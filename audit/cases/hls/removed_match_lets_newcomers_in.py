"""After `stream remove --delete-recording` has answered, no new HLS player may get any video, though the origin is
still winding up (journal 3800). Control: a match that is removed once it is idle."""
import os
import time

from _hls import BOX, Playlist, clip, failed, frames_in, get, re, served, spans, together, variants, verdict

clip(45)


def trial(name, wait):
    site, match = served(name, pair=False)
    encoder = site.publish(match, seconds=40)
    time.sleep(5)
    viewer = BOX.watch(name + "-viewer", match["link"], output=os.devnull)
    time.sleep(33)
    if name == "lid":
        getattr(viewer, "process", viewer).send_signal(19)
    encoder.wait(), site.stream("end derby"), time.sleep(wait)
    site.stream("remove derby --delete-recording")
    began, most = time.time(), 0
    master = f"{site.url['A']}/{re.search(r'name=([a-z0-9-]+)', match['link'])[1]}/hls/master.m3u8"
    for nth in range(1, 35):
        asked, listed = time.time() - began, variants(master, site.address(nth), 1)[1]
        status, body, url = get(listed[0], site.address(nth)) if listed else (0, b"", "")
        if status == 200:
            segments = Playlist(body, url).segments.values()
            frames = [n for it, *_ in segments for n in frames_in(get(it, site.address(nth))[1])]
            print(f"{name}: a newcomer {asked:.0f} s after the removal got {spans(frames)}")
            most = max(most, len(frames))
        time.sleep(max(0, began + 2 * nth - time.time()))
    return most


control, *tried = together(lambda: trial("control", 30), lambda: trial("trial", 1), lambda: trial("lid", 1))
if control:
    failed("the control's newcomers got video")
verdict(max(tried) > 0, f"newcomers got {max(tried) / 25:.0f} s of a removed match")
