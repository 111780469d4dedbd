"""Two matches on one --data folder. After the first, the operator keeps a copy of the folder and deletes bill.json,
as edge.md says, "to begin again". `report week1 match` must be the sum of the two (P516).
Control: the same two reports, with the week's `bill.begun` deleted too, which no document mentions."""
import json
import time

from rig import Origin, Viewer, failed, run, sh, stop, verdict


def play(data, port, seconds):
    origin = Origin(data, "--listen", f"127.0.0.1:{port}", "--cap", "50Mbit", kbit=1000)
    viewers = [Viewer(f"{data}-{seconds}-{nth}", origin.link) for nth in range(2)]
    time.sleep(seconds)
    origin.ending = True
    origin.process.wait(60)
    stop(*(it.process for it in viewers))


def sent(*folders):
    figures = json.loads(run("report", *folders, "--json").stdout)
    return figures["played_bytes"]


def season(data, port, deleted):
    play(data, port, 12)
    sh(f"cp -a {data} {data}-week1; cd {data}; rm -f {deleted}")
    play(data, port, 6)
    figures = sent(f"{data}-week1"), sent(data), sent(f"{data}-week1", data)
    print(f"rm {deleted}: week 1 played {figures[0]} bytes, week 2 {figures[1]}, and the report of both {figures[2]}")
    return figures


one, two, both = season("control", 7350, "bill.json bill.begun")
if not one or both != one + two:
    failed("the control does not add up")
one, two, both = season("match", 7360, "bill.json")
verdict(both != one + two, f"the report of both weeks has {both} of {one + two} bytes")
