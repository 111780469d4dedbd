"""The standby's only copy of a match's first 12 s is in `backfill`. A backup has `backfill.ends`, but not that folder.
`verify` passes it, and `export` says nothing (P434, P435). Control: it fails one whose `backfill` is empty."""

import time

from _serve import clip, encode, failed, pair, pictures_in, run, sh, verdict

first, standby = pair("pair", 1, "--rewind", "3h")
match, film = first.add("derby"), clip("film.mp4", 12)
standby.terminate()
encode("encoder", match, sides=["main"], file=film).wait(30)
standby.start().ready()
time.sleep(8)
first.kill()
encode("encoder", match, sides=["standby"], file=clip("other.mp4", 12, 300)).wait(30)
time.sleep(2)
standby.terminate()


def trial(name, damage):
    sh(f"cp -a {standby.data}/streams/derby {name} && cd {name} && rm -r copies && {damage}")
    note = run("export", name, "--rendition", "0", "--output", name + ".ts").stderr.strip()
    result = pictures_in(name, "--rendition", "0"), run("verify", name).returncode, note
    print(name, "has (pictures, verify's status, export's note):", result)
    return result


whole, empty, gone = trial("whole", "ls"), trial("empty", "rm backfill/*"), trial("gone", "rm -r backfill")
if whole[1] or not empty[1] or gone[0] > whole[0] - 200:
    failed("the control went wrong")
verdict(not gone[1], f"{whole[0] - gone[0]} pictures are missing, and verify exits with {gone[1]}")
