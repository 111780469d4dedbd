"""Runs a case's control and its fault side by side, each in a sealed cluster of audit/cases/core."""

import json
import os
import subprocess as sp
import sys

sys.path.insert(0, os.path.abspath("audit/cases/core"))
from _cluster import seal

# Which of the fault's tries this process is, from 0.
TRY = int(os.environ.get("SIDE", "0").replace("control", "0"))


def both(run, seconds, tries=1):
    """Returns what `run(False)` returns, and then what `run(True)` does in each try. It exits with 2 if any fails."""
    if side := os.environ.get("SIDE"):
        seal(seconds)
        print(json.dumps(run(side != "control")), flush=True)
        os._exit(0)
    runs = []
    for side in ["control", *map(str, range(tries))]:
        kept = {"KEEP": f"{os.environ['KEEP']}/{side}"} if os.environ.get("KEEP") else {}
        runs.append(
            sp.Popen([sys.executable, "-B", *sys.argv], env={**os.environ, **kept, "SIDE": side}, stdout=sp.PIPE)
        )
    said = [it.communicate()[0] for it in runs]
    if any(it.returncode for it in runs):
        print("The rig failed.")
        sys.exit(2)
    return [json.loads(it.splitlines()[-1]) for it in said]
