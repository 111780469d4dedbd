"""The first server's disk stalls during a rehearsal. `stream remove derby --delete-recording` gets no answer there, and
says to try again, so it is given to the standby. The real derby is then added there, and goes on air. The disk
recovers.

"A new match is never ended by an older one's end or deletion." Control: the same stall, with the command given only to
the standby. It needs a C compiler.
"""

import time
from pathlib import Path

from _serve import BOX, Viewer, encode, failed, pair, path, pictures_in, sh, stop, verdict

Path(path("stall.c")).write_text("""#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <unistd.h>
static int stalled(const char *name, int fd) {
    for (int n = 0; n < 15000 && !access(getenv("STALL_WHILE"), F_OK); n++) usleep(10000);
    return ((int (*)(int))dlsym(RTLD_NEXT, name))(fd);
}
int fsync(int fd) { return stalled("fsync", fd); }
int fdatasync(int fd) { return stalled("fdatasync", fd); }""")
sh("cc -shared -fPIC -o stall.so stall.c -ldl")


def trial(tag, nth, asks_first):
    first, standby = pair(tag, nth, start=False)
    stall = Path(path(tag + ".stalled"))
    first.env = {"LD_PRELOAD": path("stall.so"), "STALL_WHILE": str(stall)}
    first.start(), standby.start(), first.ready(), standby.ready()
    rehearsal = encode(tag + "-rehearsal", first.add("derby", title="Rehearsal"))
    first.await_state("derby", "live")
    stall.touch()
    # By then the server has tried to save its summaries.
    time.sleep(17)
    for server in [first] * asks_first + [standby]:
        done = server.stream("remove", "derby", "--delete-recording")
        print(f"{server.name}: {done.stdout.strip()} {done.stderr.strip()}")
    stop(rehearsal)
    match = standby.add("derby", title="The real match")
    encode(tag + "-encoder", match, sides=["standby"])
    viewer = Viewer(tag + "-viewer", match["link"])
    standby.await_state("derby", "live")
    time.sleep(12)
    before = pictures_in(match["recording"])
    stall.unlink()
    time.sleep(16)
    result = (
        before,
        pictures_in(match["recording"]),
        standby.show("derby").get("state", "gone"),
        viewer.process.poll() is None,
    )
    BOX.stop_all()
    return result


results = {"control": trial("control", 1, False), "asked-both": trial("asked-both", 3, True)}
is_whole = {tag: after >= before >= 100 and state == "live" for tag, (before, after, state, _) in results.items()}
for tag, (before, after, state, is_watching) in results.items():
    print(
        f"{tag}: the real match had {before} pictures as the disk recovered, and {after} 16 s later."
        f" It is {state}, and its viewer {'watches' if is_watching else 'was told that it is over'}"
    )
if not is_whole["control"]:
    failed("the control lost its match")
verdict(
    not is_whole["asked-both"],
    "the real match "
    + ("goes on" if is_whole["asked-both"] else "was ended and deleted by a request that had been given up"),
)
