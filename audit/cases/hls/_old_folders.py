"""Shared by the cases that open the data folders of a release: what a folder answers, and whether that is kept."""

import subprocess as sp
import tempfile
import time
from pathlib import Path

from _hls import BOX, frames_in, wait_for


def exported(*words):
    """The pictures in all the files of an export, each once."""
    with tempfile.TemporaryDirectory(dir=BOX.folder) as folder:
        done = BOX.run("export", *words, "--output", f"{folder}/out.ts", text=True)
        if done.returncode:
            raise RuntimeError(f"export {words}: {done.stderr}")
        return sorted({nth for it in Path(folder).iterdir() for nth in frames_in(it.read_bytes())})


def piped(*words):
    return frames_in(sp.run([BOX.program, "export", *words], stdout=sp.PIPE, timeout=100).stdout)


def bill(site):
    return {"played_bytes": site.report("AB")["played_bytes"]}


def is_kept(old, new):
    """A list is of pictures, and may have grown."""
    if not isinstance(old, list):
        return old == new
    return set(old) <= set(new) and new == sorted(set(new))


def differences(then, ask, seconds=60):
    """Servers that start must catch up first, so they are asked until they agree, or time is up."""
    found = []

    def agrees():
        try:
            now = ask()
            found[:] = [f"{name}: {str(now[name])[:200]}" for name in then if not is_kept(then[name], now[name])]
        except RuntimeError as error:
            found[:] = [str(error)]
        return not found

    wait_for(lambda: time.sleep(1) or agrees(), seconds)
    return found
