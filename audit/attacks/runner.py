"""Runs the attacks a few at a time, each in a network of its own, and prints the verdicts."""

import json
import os
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import logs
from actors import film

from . import load, trial

CORES_PER_TRIAL = 8
NAMESPACES = "unshare --net --pid --kill-child --mount-proc".split()


def run(program, folder, names=()):
    """Returns whether every attack was understood, and did no harm."""
    attacks = load()
    if unknown := set(names) - set(attacks):
        sys.exit(f"No such attack: {', '.join(unknown)}. There are: {', '.join(attacks)}")
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir(parents=True)
    (folder / "tape").write_bytes(film(trial.LENGTH_S))
    program, lab = shutil.copy(program, folder), shutil.copy(f"{program}-lab", folder)

    def try_one(name):
        done = subprocess.run([*NAMESPACES, *trial.command("main", name, program, str(folder))], stdout=subprocess.PIPE)
        return json.loads(done.stdout) if done.returncode == 0 else ("FAILED", "the trial could not be run")

    print("\nThe attacks\n", flush=True)
    names, verdicts = list(names or attacks), []
    with ThreadPoolExecutor(max(1, min(4, os.cpu_count() // CORES_PER_TRIAL))) as pool:
        for name, (verdict, evidence) in zip(names, pool.map(try_one, names)):
            print(f"{verdict:7}{name}: {evidence}{'' if verdict == 'kept' else logs.describe(folder / name)}", flush=True)
            verdicts.append(verdict)
    Path(program).unlink()
    Path(lab).unlink()
    return set(verdicts) == {"kept"}
