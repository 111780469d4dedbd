"""The standby's only copy of a match is in its log. One of its files goes missing from the middle. `verify` exits
with 0,
and `export` leaves out seconds of video without a word (P434, P435).

Control: both pass the whole folder, and both tell of a file that is cut short.
"""

import time

from _serve import encode, failed, pair, pictures_in, run, sh, verdict

first, standby = pair("pair", 1, "--rewind", "3h")
encoder = encode("encoder", first.add("derby"), sides=["main"], seconds=22)
# Each start begins a file, as each 16 MiB does in a real match.
for _ in range(2):
    time.sleep(7)
    standby.terminate()
    standby.start().ready()
encoder.wait(30)
first.stream("end", "derby")
time.sleep(6)


def trial(name, damage):
    sh(f"cp -a {standby.data}/streams/derby {name}")
    sh(f"rm -r {name}/copies && {damage} {name}/log/000000000001.seg")
    note = run("export", name, "--output", name + ".ts").stderr.strip()
    result = pictures_in(name), run("verify", name).returncode, note
    print(name, "has (pictures, verify's status, export's note):", result)
    return result


whole, cut, missing = trial("whole", "ls"), trial("cut", "truncate -s 50000"), trial("missing", "rm")
if whole != (550, 0, "") or not all(cut) or missing[0] > 500:
    failed("the control went wrong")
verdict(not all(missing), f"{550 - missing[0]} pictures are missing, and verify exits with {missing[1]}")
