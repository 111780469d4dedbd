"""Both origins play a file of MP4 in fragments of 2 s. The first is restarted so fast that both broadcast for a moment,
and it logs the first bytes of a group that the standby logs whole. The join keeps that stub, which has no picture, and
leaves the whole group out (P132, P411). Control: it stays down for 3 s."""

import time

from _recording import Clock, Film, export, failed, ffmpeg, footage, pair, runs, verdict

film = Film(footage("one.mp4", 28))
ffmpeg("-i one.mp4 -c copy -movflags frag_keyframe+empty_moov+default_base_moof fragments.mp4")
pairs = {}
for tag, when, down in (("control", 17, 3), ("fault1", 16.6, 0), ("fault2", 17, 0), ("fault3", 17.4, 0)):
    a, _ = pairs[tag] = pair(tag, flags=(("--input", "fragments.mp4"),) * 2)
    Clock().at(when, lambda a=a, down=down: (a.stop(), time.sleep(down), a.start()))
time.sleep(32)
[it.stop() for both in pairs.values() for it in both]
lost = {}
for tag, (a, b) in pairs.items():
    got = []
    for nth, folders in enumerate(((a.name,), (b.name,), (a.name, b.name))):
        export(f"{tag}-{nth}.ts", *folders), got.append(film.pictures(f"{tag}-{nth}.ts"))
    print(f"{tag}: first {runs(got[0])}; standby {runs(got[1])}; joined {runs(got[2])}")
    lost[tag] = len({*got[0], *got[1]} - set(got[2]))
if lost["control"]:
    failed("the control lost video")
verdict(any(lost.values()), f"pictures that a folder has and the join lacks: {lost}")
