"""Drills: one fault each, on a small broadcast that the drill sets up for itself.

    @drill
    def name(site):
        "What goes wrong, in a line."
        ...
        understood(fault_was_seen, "the fault did not happen")
        require(freeze < 5, f"nothing for {freeze:.1f} s")
        return f"nothing for {freeze:.1f} s"

Each is a function in a module of this package. It runs in a sealed network, and its processes end with it.
"""

import importlib
import json
import pkgutil
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import logs
from attacks.runner import NAMESPACES

AT_ONCE = 3
DRILLS = {}


def drill(function):
    DRILLS[function.__name__] = function
    return function


def load():
    for module in pkgutil.iter_modules(__path__):
        if module.name != "__main__":
            importlib.import_module(f"{__name__}.{module.name}")
    return DRILLS


def run(program, old_program, folder, names=()):
    """Returns whether every fault happened, and was survived. The logs stay in `folder`."""
    if unknown := set(names) - set(load()):
        sys.exit(f"No such drill: {', '.join(unknown)}. There are: {', '.join(DRILLS)}")
    shutil.rmtree(folder, ignore_errors=True)

    def try_one(name):
        command = [*NAMESPACES, sys.executable, "-B", "-m", __name__, name, Path(program).resolve(), Path(old_program).resolve(), folder / name]
        done = subprocess.run(command, cwd=Path(__file__).parents[1], stdout=subprocess.PIPE)
        return json.loads(done.stdout) if done.returncode == 0 else ("FAILED", "the drill could not be run")

    print("\nThe drills\n", flush=True)
    names, verdicts = list(names or DRILLS), []
    with ThreadPoolExecutor(AT_ONCE) as pool:
        for name, (verdict, evidence) in zip(names, pool.map(try_one, names)):
            print(f"{verdict:7}{name}: {evidence}{'' if verdict == 'kept' else logs.describe(folder / name)}", flush=True)
            verdicts.append(verdict)
    return set(verdicts) == {"kept"}
