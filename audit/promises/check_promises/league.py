"""Two servers of `swarmcast serve`, with their matches and encoders."""

import fcntl
import json
import os
import shutil
import subprocess as sp
import threading
import time
from pathlib import Path

from callers import ask_once
from repackaged import Match
from stage import WORK, Video

TOKEN = "the-token-of-this-run-and-of-no-other"
AUTHORIZED = {"Authorization": f"Bearer {TOKEN}"}
# This sends the bytes that it is given, without reading them as video.
SRT_SENDER = "ffmpeg -v error -probesize 32 -f data -raw_packet_size 1316 -i - -map 0 -c copy -flush_packets 1 -f data"


class League:
    """The servers are known by their folders, `a` and `b`."""

    def __init__(self, stage, *flags):
        self.stage, self.flags, self.servers, self.matches = stage, flags, {}, []
        self.hosts = {"a": stage.server_host(1), "b": stage.server_host(2)}
        self.start("a")
        self.start("b")
        is_up = stage.wait_for(lambda: all(self.call(it, "GET", "streams").status == 200 for it in "ab"), 30)
        assert is_up, [it.said for it in self.servers.values()]

    def start(self, side):
        s, host = self.stage, self.hosts[side]
        role, other = ("--standby", "b") if side == "a" else ("--standby-for", "a")
        os.makedirs(memory := f"{WORK}/memory-{side}", exist_ok=True)
        os.environ["RUNTIME_DIRECTORY"] = memory
        server = self.servers[side] = s.serve(
            host, f"{side}{len(s.servers)}", "serve", "--data", f"{WORK}/{side}", "--listen", f"{host.ip}:7350",
            "--api-token", TOKEN, role, f"{self.hosts[other].ip}:7350", *self.flags, shim=True,
        )  # fmt: skip
        assert s.wait_for(lambda: s.has_said(server, "Dashboard at"), 20), server.said

    def kill(self, side, is_reboot=False):
        self.stage.kill(self.servers[side])
        self.keep_logs(side)
        if is_reboot:
            shutil.rmtree(f"{WORK}/memory-{side}")

    def keep_logs(self, side):
        for match in self.matches:
            if Path(WORK, folder := f"{side}/streams/{match.name}", "log").exists():
                match.keep_log(folder)

    def url(self, side, path):
        return f"http://{self.hosts[side].ip}:7350/api/{path}"

    def call(self, side, method, path, body=None, headers=AUTHORIZED):
        """From the server's own machine, which needs no certificate."""
        return ask_once(self.stage, self.hosts[side], self.url(side, path), method, body and json.dumps(body), headers)

    def add(self, name, passages, **settings):
        added = self.call("a", "PUT", f"streams/{name}", {"title": name, **settings})
        assert added.status == 201, added
        match = Match(self.stage, Video(passages, self.stage.seed + 1 + len(self.matches)), json.loads(added.body))
        self.matches.append(match)
        self.stage.link = match.link
        return match

    def kick_off(self):
        self.stage.until(0)
        for match in self.matches:
            match.began = self.stage.began
            threading.Thread(target=match.feed, daemon=True).start()

    def encoder(self, match, side, is_backup=False):
        """It runs on the server's own machine."""
        url = (match.publish["backup"] if is_backup else match.publish)["main" if side == "a" else "standby"]
        node = self.stage.spawn(self.hosts[side], "encoder", [*SRT_SENDER.split(), url], stdin=sp.PIPE)
        node.pipes, node.unsent, node.muted, node.behind = [node.process.stdin], [bytearray()], set(), 0
        fcntl.fcntl(node.pipes[0], fcntl.F_SETPIPE_SZ, 1 << 20)
        os.set_blocking(node.pipes[0].fileno(), False)
        match.sinks.append(node)
        return node

    def keep_publishing(self, match, side, node=None):
        """As an encoder that calls again a second after it is refused or cut off."""
        if not node or node.ended:
            node and match.sinks.remove(node)
            node = self.encoder(match, side)
        self.stage.at(self.stage.now() + 1, self.keep_publishing, match, side, node)

    def finish(self):
        """Each match's record."""
        end, records = self.stage.now(), []
        for match in self.matches:
            match.over = True
        whole = self.stage.finish()
        time.sleep(0.1)
        self.keep_logs("a")
        self.keep_logs("b")
        for match in self.matches:
            match.now = lambda: end
            records.append(record := match.finish())
            record.servers = whole.servers
        return records
