"""The sync of the data folder fails once, with EIO, during `stream remove --delete-recording`. The request is refused,
and the match is still listed. The server is later restarted.

A refusal "changes nothing", so the recording must stay. Control: the sync of the file fails instead. It needs a C
compiler.
"""

import time
from pathlib import Path

from _serve import Server, encode, failed, path, pictures_in, sh, verdict

Path(path("eio.c")).write_text("""#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>
int fsync(int fd) {
    struct stat it;
    if (!fstat(fd, &it) && !unlink(S_ISDIR(it.st_mode) ? "folder.fails" : "file.fails")) return errno = EIO, -1;
    return ((int (*)(int))dlsym(RTLD_NEXT, "fsync"))(fd);
}""")
sh("cc -shared -fPIC -o eio.so eio.c -ldl")


def trial(tag, nth):
    server = Server(tag, nth)
    server.env = {"LD_PRELOAD": path("eio.so")}
    match = server.start().ready().add("derby")
    encode(tag + "-encoder", match, seconds=4).wait(30)
    server.stream("end", "derby")
    time.sleep(5)
    Path(path(tag + ".fails")).touch()
    status = server.call("DELETE", f"streams/{match['id']}?recording=delete")[0]
    time.sleep(2)
    before = pictures_in(match["recording"])
    server.terminate(), server.start().ready()
    time.sleep(2)
    return status, before, pictures_in(match["recording"])


results = {"file": trial("file", 1), "folder": trial("folder", 2)}
for tag, (status, before, after) in results.items():
    print(
        f"the {tag}'s sync fails: the answer is {status}. The recording has {before} pictures, and {after} after a"
        f" restart"
    )
is_lost = {tag: status >= 400 and after < 75 for tag, (status, _, after) in results.items()}
if is_lost["file"] or results["file"][0] < 400:
    failed("the control went wrong")
verdict(
    is_lost["folder"],
    "a request that was refused deleted the recording" if is_lost["folder"] else "the answer was true",
)
