"""The backups that the docs ask for: `streams.json` once the match is added (matches.md), and after the match `link`,
`input.ends`, `log.ends`, `input` and `log` (recording.md). The disk is lost, both are restored, and the match is ended
again. Its page must play the replay. Control: `bill.json` is copied too, which no document asks for."""
import gzip
import os
import shutil
import time

from _serve import BOX, Server, clip, encode, failed, get, path, pictures_in, sh, verdict


def trial(tag, nth, files):
    server = Server(tag, nth, "--rewind", "1h", "--hls", "--page", os.path.abspath("web/dist")).start().ready()
    match, copy = server.add("derby"), path(tag + "-copy")
    sh(f"mkdir -p {copy}/streams/derby && cp -a {tag}/streams.json {copy}")
    encode(tag + "-encoder", match, seconds=8, file=clip("film.mp4", 9)).wait(30)
    server.stream("end", "derby")
    time.sleep(5)
    page = get(server.address, "/derby/")[1]
    server.terminate()
    sh(f"cd {tag}/streams/derby && cp -a {files} {copy}/streams/derby")
    shutil.rmtree(path(tag))
    os.rename(copy, path(tag))
    server.start().ready()
    time.sleep(2)
    state = server.show("derby")["state"]
    server.stream("end", "derby")
    seen = []
    for _ in "now", "after a restart":
        time.sleep(4)
        seen.append(get(server.address, "/derby/")[1])
        server.terminate()
        server.start().ready()
    has_player = [b"swarmcast://" in (gzip.decompress(it) if it[:1] == b"\x1f" else it) for it in [page, *seen]]
    pictures = pictures_in(server.show("derby")["recording"])
    print(f"{tag}: restored as {state}, with {pictures} pictures; "
          f"the page has the player before, after and after a restart: {has_player}")
    print("   ", server.status("derby"), gzip.decompress(seen[-1])[-200:])
    BOX.stop_all()
    return all(has_player)


FILES = "link input.ends log.ends input log"
if not trial("control", 1, FILES + " bill.json"):
    failed("the control went wrong")
verdict(not trial("as-documented", 2, FILES), "the page of a restored match")
