"""What a drill builds its broadcast from: hosts on a network with no loss, names, origins, encoders and viewers."""

import json
import subprocess
import time
from pathlib import Path

import network
from attacks import understood

TAPE_S = 10
# As in the broadcaster's guide: one feed that fails must not hold up the other.
RETRY = "attempt_recovery=1:recover_any_error=1:recovery_wait_time=1:drop_pkts_on_overflow=1:restart_with_keyframe=1"


def within(seconds, condition):
    """How long it took for `condition` to hold, or None if it did not in time."""
    began = time.time()
    while not condition():
        if time.time() > began + seconds:
            return None
        time.sleep(0.05)
    return time.time() - began


class Program:
    def __init__(self, host, path, *command, stdin=subprocess.DEVNULL):
        self.host, self.path, self.log = host, path, path.with_suffix(".log")
        with self.log.open("w") as log:
            self.process = subprocess.Popen([*host.enter, *map(str, command)], stdin=stdin, stdout=log, stderr=log, start_new_session=True)

    def said(self):
        return self.log.read_text()


class Origin(Program):
    def read(self, file):
        return (self.path / file).read_text().strip()

    def takeovers(self):
        return self.said().count("now broadcasting")


class Viewer(Program):
    def events(self, kind):
        path = self.path.with_suffix(".events")
        lines = path.read_text().split("\n")[:-1] if path.exists() else []
        return [it for it in map(json.loads, lines) if it["event"] == kind]

    def plays(self, since=0):
        """When it played each generation, and its length."""
        return [(it["unix_ms"] / 1000, it["bytes"]) for it in self.events("played") if it["unix_ms"] / 1000 > since]

    def longest_freeze(self, since):
        times = [since, *(at for at, _ in self.plays(since)), time.time()]
        return max(later - earlier for earlier, later in zip(times, times[1:]))


class Site:
    def __init__(self, program, folder, old_program=None):
        folder.mkdir(parents=True)
        self.old_program = old_program
        self.program, self.folder, self.hosts, self.programs = program, folder, 0, 0
        network.start_routing("table ip audit { chain forward { type filter hook forward priority 0; }; }")
        self.set_names({})
        network.run("mount", "--bind", folder / "hosts", "/etc/hosts")  # This mount namespace is the drill's own.
        self.tape = folder / "tape.flv"
        # About 2 Mbit/s, with keyframes 2 s apart.
        network.run(*f"""ffmpeg -v error -f lavfi -i testsrc2=s=256x144:r=25,noise=alls=40:allf=t -f lavfi -i sine
            -t {TAPE_S} -c:v libx264 -preset ultrafast -g 50 -pix_fmt yuv420p -b:v 1800k -maxrate 1800k -bufsize 900k
            -c:a aac -b:a 64k""".split(), self.tape)

    def host(self):
        self.hosts += 1
        return network.Host(self.hosts, network="198.18")

    def set_names(self, hosts):
        (self.folder / "hosts").write_text("".join(f"{host.address} {name}\n" for name, host in hosts.items()))

    def path(self, kind):
        self.programs += 1
        return self.folder / f"{self.programs}-{kind}"

    def start(self, host, *command):
        return Program(host, self.path(Path(command[0]).name), *command)

    def origin(self, host, *flags, stdin=None, source="rtmp://0.0.0.0:1935", cap="25Mbit"):
        """One with the drill's key. It takes RTMP, unless it is given a pipe or another source."""
        data, source = self.path("origin"), "-" if stdin else source
        command = "origin", "--data", data, "--key", self.folder / "key", "--listen", f"{host.address}:7350", "--input", source
        flags += ("--trust-input-network",) * source.startswith("rtmp:")
        origin = Origin(host, data, self.program, *command, "--cap", cap, *flags, stdin=stdin or subprocess.DEVNULL)
        understood(within(15, lambda: "Watch with" in origin.said()) is not None, f"an origin did not start: {origin.said()}")
        return origin

    def playback(self):
        return "ffmpeg", "-v", "error", "-nostdin", "-re", "-stream_loop", "-1", "-i", self.tape, "-map", "0", "-c", "copy"

    def encoder(self, host, *origins):
        feeds = (f"[f=flv:rw_timeout=3000000]rtmp://{it.host.address}/live/{it.read('input-key')}" for it in origins)
        return self.start(host, *self.playback(), "-f", "tee", "-use_fifo", "1", "-fifo_options", RETRY, "|".join(feeds))

    def viewer(self, link, host=None):
        path = self.path("viewer")
        flags = "--no-port-mapping", "--output", "/dev/null", "--events", path.with_suffix(".events")
        return Viewer(host or self.host(), path, self.program, "watch", link, *flags)
