"""The rig of every Python case but the promises': a sealed network, a scratch folder, and programs that end with it.

Each folder adds only what its own subject needs. KEEP=FOLDER saves what a run wrote.
"""

import atexit
import contextlib
import json
import os
import shutil
import signal
import socketserver
import subprocess as sp
import sys
import tempfile
import time
import traceback


def seal():
    """Runs the calling script again in namespaces of its own, with no network but loopback. It needs root."""
    if not os.environ.get("RIG_SEALED"):
        os.environ["RIG_SEALED"] = "1"
        os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, "-B", *sys.argv])
    for name in [it for it in os.environ if it.lower().endswith("_proxy")]:
        del os.environ[name]
    sp.run(["ip", "link", "set", "lo", "up"], check=True)
    sys.excepthook = lambda *error: (traceback.print_exception(*error), finish(2))


def finish(status):
    """Exits without waiting for threads."""
    atexit._run_exitfuncs()
    sys.stdout.flush()
    os._exit(status)


def failed(why):
    print(f"the run failed: {why}")
    sys.exit(2)


def verdict(is_there, text):
    print(("BUG: " if is_there else "ok: ") + text)
    sys.exit(int(bool(is_there)))


def wait_for(condition, seconds):
    end = time.time() + seconds
    while not (found := condition()) and time.time() < end:
        time.sleep(0.01)
    return found


def report_unless_hung_up(*_):
    """A stand-in server's caller may hang up, or be killed. Any other error is the script's, and fails it."""
    if not isinstance(sys.exception(), ConnectionError):
        traceback.print_exc()


socketserver.BaseServer.handle_error = report_unless_hung_up

# Programs run in sessions of their own, which a timeout's signal does not reach.
signal.signal(signal.SIGTERM, lambda *_: finish(2))


class Sandbox:
    """A folder, and the programs that run in it. One that is `in_memory` is safe from a busy disk."""

    def __init__(self, program, in_memory=False):
        self.program, self.folder = os.path.abspath(program), tempfile.mkdtemp(prefix="swarmcast-")
        self.processes, self.in_memory = [], in_memory
        if in_memory:
            sp.run(["mount", "-t", "tmpfs", "-o", "size=2g", "tmpfs", self.folder], check=True)
        atexit.register(self.close)

    def path(self, name):
        return os.path.join(self.folder, name)

    def spawn(self, name, argv, env=None, **options):
        """What the program writes to its standard error is `said(name)`."""
        with open(self.path(name + ".err"), "ab") as log:
            options = {"stdin": sp.DEVNULL, "stdout": sp.DEVNULL, "stderr": log, "cwd": self.folder, **options}
            env = {**os.environ, **(env or {})}
            process = sp.Popen([str(it) for it in argv], start_new_session=True, env=env, **options)
        self.processes.append(process)
        return process

    def run(self, *arguments, wrap=(), **options):
        return sp.run([*wrap, self.program, *arguments], cwd=self.folder, capture_output=True, timeout=90, **options)

    def origin(self, name, *flags, wrap=(), env=None):
        """Starts an origin on the data folder `name`. Returns its process, which reads a pipe, and its link."""
        before, argv = self.said(name).count("Watch with"), [*wrap, self.program, "origin", "--data", name, *flags]
        process = self.spawn(name, argv, env, stdin=sp.PIPE, bufsize=0)
        if not wait_for(lambda: self.said(name).count("Watch with") > before, 15):
            failed(f"{name} did not start: {self.said(name)}")
        return process, self.read(name + "/link").strip()

    def watch(self, name, link, *flags, wrap=(), output=None):
        files = ["--output", output or self.path(name + ".ts"), "--events", self.path(name + ".json")]
        return self.spawn(name, [*wrap, self.program, "watch", link, "--no-port-mapping", *files, *flags])

    def read(self, name):
        """A file's text, which is empty until the file exists."""
        with contextlib.suppress(FileNotFoundError), open(self.path(name), errors="replace") as file:
            return file.read()
        return ""

    def said(self, name):
        return self.read(name + ".err")

    def events(self, name):
        """A viewer's events so far."""
        return [json.loads(line) for line in self.read(name + ".json").split("\n")[:-1]]

    def stop(self, *processes):
        """Kills programs, with all that they have started."""
        running = [it for it in processes if it.poll() is None]
        for process in running:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
        for process in running:
            process.wait()

    def stop_all(self):
        self.stop(*self.processes)

    def close(self):
        if not os.path.exists(self.folder):
            return
        self.stop_all()
        sp.run(["grep", "-rIhs", "panicked at", self.folder])  # Shows any panic to audit/run_cases.py.
        if kept := os.environ.get("KEEP"):
            sp.run(["cp", "-aT", self.folder, kept])
        if self.in_memory:
            sp.run(["umount", "--lazy", self.folder])
        shutil.rmtree(self.folder, ignore_errors=True)
