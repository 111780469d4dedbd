"""Checks Swarmcast's promises from outside; see docs/promises.md. `make audit` runs it."""

import argparse
import os
import pickle
import resource
import shutil
import subprocess
import sys
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

import attacks.runner
import checks
import drills
import known_issues
import logs
import match.checks
import match.record
from forgeries import FAR_FORGERIES, FORGERIES
from match.forgeries import AILING_FORGERIES, BROWSERS_FORGERIES, LADDER_FORGERIES, STANDBY_FORGERIES

CHECKS = {
    "near": FORGERIES, "far": FAR_FORGERIES, "standby": STANDBY_FORGERIES, "ladder": LADDER_FORGERIES,
    "browsers": BROWSERS_FORGERIES, "ailing": AILING_FORGERIES,
}
CORES_PER_BROADCAST = 4


def judge(check, record):
    try:
        return check(record)
    except (KeyError, IndexError, ValueError, ZeroDivisionError) as error:
        return None, f"the record lacks what this needs: {error!r}"


def report(name, path):
    """Whether every check was kept, or broken only as a known issue, and what to print."""
    saved, lines = path.read_bytes(), [f"\nThe {name} broadcast\n"]
    record, verdicts = pickle.loads(saved), []
    for check, forge in CHECKS[name].items():
        held, evidence = judge(check, record)
        verdict, is_acceptable = ("BROKEN", False) if held is None else known_issues.verdict(f"audit: {name}/{check.__name__}", not held, evidence)
        if held:
            forged = pickle.loads(saved)
            forge(forged)
            if judge(check, forged)[0]:
                verdict, is_acceptable = "BLIND", False
        verdicts.append(is_acceptable)
        lines.append(f"{verdict:7}{check.__name__.replace('_', ' ')}: {evidence}")
    _, share = (match.checks if isinstance(record, match.record.Record) else checks).through_the_faults(record)
    lines.append(f"\nNot judged, the share played right through the origin's faults: {share}")
    lags = sorted(lag for _, lag in record.lags)
    worst_at = max(record.lags, key=lambda it: it[1])[0] - record.began
    lines.append(f"The network lost {record.loss:.2%}. A sleeper woke {lags[len(lags) * 99 // 100] * 1000:.0f} ms late")
    lines.append(f"at the 99th percentile, and {lags[-1] * 1000:.0f} ms at worst, {worst_at:.0f} s into the broadcast.")
    if record.lines:
        packets, lag = sum(it["packets"] for it in record.lines), max(it["worst_lag"] for it in record.lines)
        lines.append(f"The delay lines carried {packets} packets, and held none over {lag * 1000:.0f} ms too long.")
        lines.append(f"The most starved of them was late for {max(it['late_share'] for it in record.lines):.1%} of the time.")
    is_kept = all(verdicts)
    return is_kept, "\n".join(lines) + ("" if is_kept else logs.describe(path.parent))


def broadcast(names, folder, seed, *programs):
    """Runs the broadcasts side by side if there are cores enough, each in a network of its own."""
    shutil.rmtree(folder, ignore_errors=True)
    print("Broadcasting. Each takes five minutes.", flush=True)
    take = ["unshare", "--net", "--mount", sys.executable, "-B", Path(__file__).with_name("take.py")]
    with ThreadPoolExecutor(max(2, os.cpu_count() // CORES_PER_BROADCAST)) as pool:
        failures = list(pool.map(lambda name: subprocess.call([*take, name, folder / name, str(seed), *programs]), names))
    if any(failures):
        sys.exit("A broadcast could not be recorded:" + "".join(logs.describe(folder / it) for it, failed in zip(names, failures) if failed))
    used = resource.getrusage(resource.RUSAGE_CHILDREN)
    print(f"It took {used.ru_utime + used.ru_stime:.0f} CPU seconds; the load is {os.getloadavg()[0]:.0f}.")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="where the record is kept; a run empties it")
    parser.add_argument("--run", type=Path, metavar="PROGRAM", help="make a new record with this swarmcast")
    parser.add_argument("--other", default="target/other-release/swarmcast", help="another release, to mix with it")
    parser.add_argument("--old", default="target/other-release/swarmcast-0.4", help="a release with no protocol version in common")
    parser.add_argument("--page", default="web/dist", help="the player for browsers")
    parser.add_argument("--broadcasts", nargs="+", choices=CHECKS, help="run or judge only these, and no attacks or drills")
    parser.add_argument("--seed", type=int, default=1, help="picks the viewers that are struck")
    parser.add_argument("--attacks", nargs="*", metavar="NAME", help="run only the attacks: these, or all")
    parser.add_argument("--drills", nargs="*", metavar="NAME", help="run only the drills: these, or all")
    arguments = parser.parse_args()
    folder = arguments.folder.resolve()
    if arguments.attacks is not None:
        if not arguments.run:
            parser.error("--attacks needs --run")
        sys.exit(0 if attacks.runner.run(arguments.run, folder / "attacks", arguments.attacks) else 1)
    if arguments.drills is not None:
        if not arguments.run:
            parser.error("--drills needs --run")
        sys.exit(0 if drills.run(arguments.run, arguments.old, folder / "drills", arguments.drills) else 1)
    names = arguments.broadcasts or CHECKS
    if arguments.run:
        broadcast(names, folder, arguments.seed, arguments.run, arguments.other, arguments.page)
    with ProcessPoolExecutor(max(1, os.cpu_count() // CORES_PER_BROADCAST)) as pool:
        kept, reports = map(list, zip(*pool.map(report, names, [folder / it / "record" for it in names])))
    print(*reports, sep="\n", flush=True)
    if arguments.run and not arguments.broadcasts:
        kept.append(attacks.runner.run(arguments.run, folder / "attacks"))
        kept.append(drills.run(arguments.run, arguments.old, folder / "drills"))
    sys.exit(0 if all(kept) else 1)


main()
