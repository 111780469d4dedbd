"""The edge and the browser tabs."""

import os
import re
import shutil
import signal
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

from actors import Node

from .footage import BARCODE_BITS

EDGE_PORT, SITE_PORT = 8080, 8000
CHROMIUM = """--headless --no-sandbox --disable-gpu --disable-quic --no-proxy-server --no-first-run --mute-audio
    --disable-background-networking --disable-component-update --window-size=320,240
    --remote-debugging-port=0 --enable-logging=stderr""".split()
FIREFOX = {
    "devtools.console.stdout.content": "true",
    "network.proxy.type": 0,
    "network.captive-portal-service.enabled": "false",
    "network.connectivity-service.enabled": "false",
    "network.manage-offline-status": "false",
}
# The name of the box that holds a picture, and another as long.
TRUTH, LIE = "mdat", "mdaX"


class Edge:
    """nginx, with the configuration that the origin wrote."""

    def __init__(self, host, folder, configuration):
        self.host, self.folder, self.lies_seen = host, folder, 0
        folder.mkdir()
        self.configuration = re.sub("/var/(lib|log)/nginx", str(folder), configuration)
        self.start()

    def write(self, more=""):
        kinds = ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
        paths = " ".join(f"{kind}_temp_path {kind};" for kind in kinds)
        (self.folder / "nginx.conf").write_text(
            f"""daemon off; user root root; pid nginx.pid; events {{ worker_connections 4096; }}
            http {{ access_log off; {paths} {more} {self.configuration} }}"""
        )

    def start(self):
        self.write()
        command = ["nginx", "-p", self.folder, "-c", "nginx.conf", "-e", "error.log"]
        self.process = subprocess.Popen([*self.host.enter, *command], start_new_session=True)

    def send_signal(self, which):
        os.killpg(self.process.pid, which)

    def kill(self):
        """It loses its cache too."""
        self.send_signal(signal.SIGKILL)
        self.process.wait()
        shutil.rmtree(self.folder / "swarmcast", ignore_errors=True)

    def lie(self):
        self.write(f"sub_filter_types *; sub_filter_once off; sub_filter {TRUTH} {LIE};")
        self.process.send_signal(signal.SIGHUP)

    def stop_lying(self):
        served = re.findall(r" 20[06] \d+ \w+ (\S+)\n", (self.folder / "swarmcast.log").read_text())
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            self.lies_seen += LIE.encode() in direct.open(f"http://{self.host.address}:{EDGE_PORT}{served[-1]}", timeout=2).read()
        except OSError:
            pass
        self.write()
        self.process.send_signal(signal.SIGHUP)


def serve_page(bundle, folder, link, certificate=None):
    """Serves a site with the player on it, at each host's gateway. With a certificate, it speaks HTTPS."""
    shutil.copytree(bundle, folder)
    page = Path(__file__).with_name("page.html").read_text()
    (folder / "index.html").write_text(page.replace("BITS", str(BARCODE_BITS)).replace("LINK", link))
    command = [sys.executable, Path(__file__).with_name("site_server.py"), str(SITE_PORT), *filter(None, [certificate])]
    return subprocess.Popen(command, cwd=folder, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def chromium(home):
    """The command, and the folder in which it looks for the certificates that it trusts."""
    return [os.environ.get("CHROMIUM", "chromium"), *CHROMIUM, f"--user-data-dir={home}/chromium"], home / ".pki/nssdb"


def firefox(home):
    (home / "user.js").write_text("".join(f'user_pref("{name}", {value});\n' for name, value in FIREFOX.items()))
    return ["firefox-esr", "--headless", "--profile", home], home


class Tab(Node):
    """A browser, showing the page."""

    def __init__(self, host, folder, role, browser=chromium, url=None, authority=None):
        self.host, self.folder, self.role, self.browser = host, folder, role, browser.__name__
        self.started, self.stopped, self.absences, self.faults = time.time(), None, [], []
        home = folder / "profile"
        home.mkdir(parents=True)
        command, trusted = browser(home)
        if authority:
            shutil.copytree(authority, trusted, dirs_exist_ok=True)
        self.process = subprocess.Popen(
            [*host.enter, *command, url or f"http://{host.gateway}:{SITE_PORT}/"], env=os.environ | {"HOME": str(home)},
            stdout=open(folder / "said", "w"), stderr=subprocess.STDOUT, start_new_session=True,
        )

    def leave(self, fault):
        self.faults.append(fault)
        super().leave(fault)

    def send_signal(self, which):
        os.killpg(self.process.pid, which)

    def close(self):
        self.stopped = time.time()
        self.send_signal(signal.SIGKILL)
        self.process.wait()
        shutil.rmtree(self.folder / "profile", ignore_errors=True)

    def reports(self, pattern):
        """When the page said what matches, and the pattern's groups."""
        lines = re.findall(rf'"at (\d+) {pattern}"', (self.folder / "said").read_text(errors="replace"))
        return [(int(at) / 1000, *rest) for at, *rest in lines]

    def sightings(self):
        return [(at, int(frame), int(height)) for at, frame, height in self.reports(r"frame (\d+) height (\d+)")]

    def handed(self, how):
        return [(at, digest) for at, digests in self.reports(f"{how} ([0-9a-f ]+)") for digest in digests.split()]
