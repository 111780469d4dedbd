"""Two `watch --output match.ts` that start before their matches do write over each other, and both say that all is
well. P442.

In the control the second starts once the first has written something, and the first file is kept as match.ts.1.
A fix passes if each viewer that exits with 0 has its bytes in some file.
"""

import glob
import os
import threading
import time

from _common import BOX, clip, failed, notes, origin, path, verdict, wait_for

for number, source in enumerate(["testsrc2", "testsrc"]):
    clip(f"{number}.ts", seconds=12, source=source)


def trial(name, net, waits):
    os.mkdir(path(name))
    origins = [origin(f"{name}-o{n}", "--cap", "20Mbit", "--listen", f"11.{net}.{n}.1:7350") for n in range(2)]

    def watch(n):
        return BOX.watch(f"{name}-v{n}", origins[n][1], output=f"{name}/match.ts")

    def feed(n):
        data, pipe, began = open(path(f"{n}.ts"), "rb").read(), origins[n][0].stdin, time.time()
        for at in range(0, len(data), 1880):
            time.sleep(max(0, began + 12 * at / len(data) - time.time()))
            pipe.write(data[at : at + 1880])
        pipe.close()

    feeds, viewers = [threading.Thread(target=feed, args=(n,), daemon=True) for n in range(2)], [watch(0)]
    time.sleep(1)
    if waits:
        feeds[0].start()
        wait_for(lambda: os.path.getsize(path(f"{name}/match.ts")), 8)
    viewers.append(watch(1))
    time.sleep(1)
    for it in feeds[waits:]:
        it.start()
    wait_for(lambda: all(it.poll() is not None for it in viewers), 30)
    files, lost = [open(it, "rb").read() for it in glob.glob(path(name + "/*"))], 0
    for n, viewer in enumerate(viewers):
        played = sum(it["bytes"] for it in BOX.events(f"{name}-v{n}") if it["event"] == "played")
        is_kept = played > 0 and open(path(f"{n}.ts"), "rb").read()[-played:] in files
        lost += viewer.poll() == 0 and not is_kept
        print(
            f"{name}, viewer {n}: status {viewer.poll()}, played {played} bytes, kept: {is_kept}, said:"
            f" {notes(f'{name}-v{n}')[-1]}"
        )
    return lost, len(files)


if trial("control", 1, True) != (0, 2):
    failed("the control lost a recording")
lost, files = trial("early", 2, False)
verdict(lost, f"{lost} of 2 recordings destroyed, {files} file left")
