"""An ended match is moved to a large, empty disk, and a symbolic link is left so that its replay goes on. The server's
own disk then fills during the next match. The archived match's log is deleted, which frees nothing there (P202, P424).

Control: the same move, and the disk is not filled.
"""

import time

from _serve import BOX, Server, clip, encode, failed, pictures_in, sh, verdict

film = clip("film.mp4", 30, 2000)


def trial(tag, nth, is_filled):
    sh(f"mkdir {tag} {tag}-archive && mount -t tmpfs -o size=24000000 tmpfs {tag}")
    server = Server(tag, nth, "--rewind", "3h").start().ready()
    encode(tag + "-derby", server.add("derby"), seconds=20, file=film).wait(40)
    server.stream("end", "derby")
    time.sleep(3)
    server.terminate()
    sh(f"mv {tag}/streams/derby {tag}-archive && ln -s $PWD/{tag}-archive/derby {tag}/streams/derby")
    server.start().ready()
    before = pictures_in(f"{tag}-archive/derby", "--rendition", "0")
    if is_filled:
        sh(f"head -c 18000000 /dev/zero > {tag}/other")
    encode(tag + "-cup", server.add("cup"), seconds=25, file=film).wait(40)
    after = pictures_in(f"{tag}-archive/derby", "--rendition", "0")
    print(f"{tag}: the archived log had {before} pictures, and has {after}")
    BOX.stop_all()
    return before, after


before, after = trial("control", 1, False)
if not after == before > 450:
    failed("the control lost video")
before, after = trial("filled", 2, True)
verdict(after < before, f"{before - after} pictures were deleted from a disk that has room")
