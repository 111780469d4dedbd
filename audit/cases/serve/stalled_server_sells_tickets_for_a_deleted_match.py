"""The first server's disk stalls. The two can still reach each other. The standby deletes the trial derby and adds
the real one. After about half a minute the first takes its own stall for the other's absence, stops asking it, and
sells tickets for the deleted match with 200 (P413, P458). A refusal would do.

Control: no stall. It needs a C compiler.
"""

import time
from pathlib import Path

from _serve import BOX, failed, pair, path, sh, verdict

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


def trial(tag, nth, stalls):
    first, standby = pair(tag, nth, start=False)
    stall = Path(path(tag + ".stalled"))
    first.env = {"LD_PRELOAD": path("stall.so"), "STALL_WHILE": str(stall)}
    first.start(), standby.start(), first.ready(), standby.ready()
    old = first.add("derby", title="Trial", tickets=True)
    time.sleep(2)
    if stalls:
        stall.touch()
    standby.call("DELETE", f"streams/{old['id']}?recording=delete")
    standby.add("derby", title="Real", tickets=True)
    answers, key = "", old["link"].split("://")[1].split("@")[0]
    for _ in range(50):
        status, answer = first.call("POST", "tickets", {"stream": "derby"}, timeout=5)
        answers += "-" if status != 200 else "X" if key in answer["link"] else "."
        time.sleep(1)
    print(f"{tag}: each second, X is a ticket for the deleted match, and - a refusal: {answers}")
    print(f"{tag}: /derby/status has the title {first.status('derby').get('title')}")
    BOX.stop_all()
    return answers.count("X")


if trial("control", 1, False):
    failed("the control got stale answers")
stale = trial("stalled", 3, True)
verdict(stale, f"{stale} of 50 tickets were for the deleted match")
