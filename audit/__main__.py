"""Checks Swarmcast's promises from outside; see docs/promises.md. `make audit` runs it."""

import argparse
import os
import pickle
import resource
import shutil
import subprocess
import sys
from pathlib import Path

import attacks.runner
from checks import MAX_DELAY_S, enough, tally
from forgeries import FAR_FORGERIES, FORGERIES

CHECKS = {"near": FORGERIES, "far": FAR_FORGERIES}


def judge(check, record):
    try:
        return check(record)
    except (KeyError, IndexError, ValueError) as error:
        return False, f"the record lacks what this needs: {error!r}"


def report(name, saved):
    print(f"\nThe {name} broadcast\n")
    record, verdicts = pickle.loads(saved), []
    for check, forge in CHECKS[name].items():
        held, evidence = judge(check, record)
        verdict = "BROKEN"
        if held:
            forged = pickle.loads(saved)
            forge(forged)
            verdict = "BLIND" if judge(check, forged)[0] else "kept"
        verdicts.append(verdict)
        print(f"{verdict:7}{check.__name__.replace('_', ' ')}: {evidence}")
    _, share = enough(tally(record, record.watches, record.lives[0].killed - MAX_DELAY_S, record.lives[-1].started))
    print(f"\nNot judged, the share played right through the origin's faults: {share}")
    lags = sorted(lag for _, lag in record.lags)
    worst_at = max(record.lags, key=lambda it: it[1])[0] - record.began
    print(f"The network lost {record.loss:.2%}. A sleeper woke {lags[len(lags) * 99 // 100] * 1000:.0f} ms late")
    print(f"at the 99th percentile, and {lags[-1] * 1000:.0f} ms at worst, {worst_at:.0f} s into the broadcast.")
    if record.lines:
        packets, lag = sum(it["packets"] for it in record.lines), max(it["worst_lag"] for it in record.lines)
        print(f"The delay lines carried {packets} packets, and held none over {lag * 1000:.0f} ms too long.")
    return set(verdicts) == {"kept"}


def broadcast(program, folder, seed):
    """Runs both broadcasts side by side, each in a network of its own."""
    shutil.rmtree(folder, ignore_errors=True)
    print("Broadcasting for five minutes.", flush=True)
    take = ["unshare", "--net", sys.executable, "-B", Path(__file__).with_name("take.py")]
    takes = [subprocess.Popen([*take, name, program, folder / name, str(seed)]) for name in CHECKS]
    if any([it.wait() for it in takes]):
        sys.exit("A broadcast could not be recorded.")
    used = resource.getrusage(resource.RUSAGE_CHILDREN)
    print(f"It took {used.ru_utime + used.ru_stime:.0f} CPU seconds; the load is {os.getloadavg()[0]:.0f}.")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="where the record is kept; a run empties it")
    parser.add_argument("--run", type=Path, metavar="PROGRAM", help="make a new record with this swarmcast")
    parser.add_argument("--seed", type=int, default=1, help="picks the viewers that are struck")
    parser.add_argument("--attacks", nargs="*", metavar="NAME", help="run only the attacks: these, or all")
    arguments = parser.parse_args()
    folder = arguments.folder.resolve()
    if arguments.attacks is not None:
        if not arguments.run:
            parser.error("--attacks needs --run")
        sys.exit(0 if attacks.runner.run(arguments.run, folder / "attacks", arguments.attacks) else 1)
    if arguments.run:
        broadcast(arguments.run, folder, arguments.seed)
    kept = [report(name, (folder / name / "record").read_bytes()) for name in CHECKS]
    if arguments.run:
        kept.append(attacks.runner.run(arguments.run, folder / "attacks"))
    sys.exit(0 if all(kept) else 1)


main()
