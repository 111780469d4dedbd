"""Runs one drill, inside its namespaces, and prints its verdict."""

import json
import sys
from pathlib import Path

from attacks import Broken, Stale, understood

from . import load
from .site import Site

name, program, old_program, folder = sys.argv[1:]
try:
    verdict = "kept", load()[name](Site(program, Path(folder), old_program))
    understood(getattr(understood, "was_called", False), "it never checked that its fault happened")
except Stale as error:
    verdict = "STALE", str(error)
except Broken as error:
    verdict = "BROKEN", str(error)
print(json.dumps(verdict))
