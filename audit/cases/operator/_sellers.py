"""A pair of origins with config files, and the keys of two sellers, `shop` and `other`."""

import base64
import json
import os
import time
from pathlib import Path

from _common import Origin, Viewer, failed, metrics, path, sh, stop, wait_for, warnings

for seller in ("shop", "other"):
    sh(f"openssl genpkey -algorithm ed25519 -out {seller}.key")
    sh(f"openssl pkey -in {seller}.key -pubout -out {seller}.pem")


class Side:
    """One origin, at 11.NTH.0.1. Its data folder and its config file are named after it."""

    def __init__(self, name, nth, role):
        self.name, self.address, self.dashboard, self.role = name, f"11.{nth}.0.1:7350", f"127.0.0.1:{7400 + nth}", role

    def configure(self, *sellers, paid=True, cap="20Mbit", more=""):
        lines = ["[origin]", f'cap = "{cap}"', self.role, more]
        if paid:
            lines += ["require-tickets = true", f"ticket-issuer = {json.dumps([path(it + '.pem') for it in sellers])}"]
        Path(path(self.name + ".new")).write_text("\n".join(lines) + "\n")
        os.rename(path(self.name + ".new"), path(self.name + ".toml"))
        return self

    def start(self):
        flags = f"--config {self.name}.toml --listen {self.address} --dashboard {self.dashboard}"
        self.origin = Origin(self.name, *flags.split(), kbit=200)

    def kill(self):
        stop(self.origin.process)

    def warnings(self):
        return warnings(self.dashboard)

    def await_air(self):
        if not wait_for(lambda: time.sleep(0.2) or metrics(self.dashboard).get("origin_active"), 75):
            failed(f"{self.name} is not on air")

    def await_partner(self):
        if not wait_for(lambda: time.sleep(0.2) or metrics(self.dashboard).get("folders_level"), 30):
            failed(f"{self.name} did not catch up")
        time.sleep(3)  # For their settings to be compared.

    def sell(self, seller):
        def encoded(it):
            return base64.urlsafe_b64encode(it).rstrip(b"=").decode()

        link, file = self.origin.link, os.urandom(8).hex()
        claims = {"aud": link[12:76], "exp": int(time.time()) + 3600, "sub": file}
        signed = encoded(b'{"alg":"EdDSA","typ":"JWT"}') + "." + encoded(json.dumps(claims).encode())
        Path(path(file)).write_text(signed)
        sh(f"openssl pkeyutl -sign -rawin -inkey {seller}.key -in {file} -out {file}.sig")
        return f"{link}&ticket={signed}.{encoded(Path(path(file + '.sig')).read_bytes())}"

    def admits(self, seller):
        """Whether a newcomer with that seller's ticket plays. If not, it must have been refused."""
        viewer = Viewer(f"viewer-{os.urandom(4).hex()}", self.sell(seller))
        if not wait_for(lambda: viewer.plays() or viewer.process.poll() is not None, 30):
            failed(f"{self.name} neither played nor refused a ticket of {seller}'s")
        stop(viewer.process)
        return bool(viewer.plays())


def pair(nth):
    """Neither has been configured or started."""
    return (
        Side(f"first{nth}", 2 * nth, f'standby = "11.{2 * nth + 1}.0.1:7350"'),
        Side(f"standby{nth}", 2 * nth + 1, f'standby-for = "11.{2 * nth}.0.1:7350"'),
    )


def start(first, standby):
    first.start()
    sh(f"mkdir -m 700 {standby.name} && cp {first.name}/key {standby.name}/")
    standby.start()
    first.await_air()
    standby.await_partner()
