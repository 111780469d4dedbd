"""A viewer at a separate tracker, with a ticket for five hours, while the origin's clock moves on by 72 minutes."""

import base64
import glob
import json
import time
from pathlib import Path

from _hls import BINARY, Feed, Site, clip, path, said, sh, spawn

FRAMES, FAKETIME = clip(100), glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0]


def coded(data):
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


def trial(name, restarts=False):
    """Whether the viewer was cut off. Only the run named `trial` drops its seller."""

    def new_seller(key):
        sh(f"openssl genpkey -algorithm ed25519 -out {key}; openssl pkey -in {key} -pubout -out {key}.pem")
        sh(f"""umask 77; printf '[origin]\\nticket-issuer = ["{path(key)}.pem"]\\n' > {name}.toml""")

    new_seller(name + "-old")
    site = Site(name, f"--require-tickets --config {path(name + '.toml')}", pair=False, edge=False)
    tracker, clock = f"11.{site.n}.0.1:7500", Path(path(name + ".clock"))
    clock.write_text("+0")
    site.enter["A"] += (
        f" env LD_PRELOAD={FAKETIME} FAKETIME_DONT_FAKE_MONOTONIC=1 NO_FAKE_STAT=1 FAKETIME_CACHE_DURATION=1"
        f" FAKETIME_TIMESTAMP_FILE={clock}"
    )
    site.start("A", f"--tracker {tracker}")
    link = Path(site.data("A"), "link").read_text().strip()
    sh(f"umask 77; {BINARY} tracker-key --data {site.data('A')} --key {name}.key --for {tracker} > {name}.tk")
    command = f"{BINARY} tracker {link} --key {path(name + '.tk')} --listen {tracker} --cap 50Mbit".split()
    process = spawn(name + "T", command)
    claims = {"aud": link[12:76], "exp": int(time.time()) + 5 * 3600}
    text = coded(b'{"alg":"EdDSA"}') + "." + coded(json.dumps(claims).encode())
    sh(f"printf {text} > {name}.jwt; openssl pkeyutl -sign -inkey {name}-old -rawin -in {name}.jwt -out {name}.sig")
    link += f"&ticket={text}." + coded(Path(path(name + ".sig")).read_bytes())
    feed = Feed(FRAMES, site.inputs())
    feed.until(10)
    viewer = spawn(name + "V", [BINARY, "watch", link, "--no-port-mapping", "--output", path(name + ".ts")])
    feed.until(22)
    if name == "trial":
        new_seller(name + "-new")
    if restarts:
        feed.until(27), process.kill(), process.wait(), spawn(name + "T2", command)
    for step in range(1, 17):
        feed.until(30 + 3 * step), clock.write_text(f"+{270 * step}")
    feed.until(95)
    print(f"{name}: {said(name + 'V').splitlines()[-1]}")
    return viewer.poll() is not None
