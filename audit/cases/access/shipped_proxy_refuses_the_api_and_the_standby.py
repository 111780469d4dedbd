"""Behind deploy/nginx/proxy.conf, `swarmcast serve` cannot be told to add a match or sign a ticket, a tracker cannot
get the list of streams, and a standby never catches up. The proxy answers 413 to every request that has a body.

The file is used as it is, with a certificate where it expects one. The control allows a body of 64 MB in it.
It breaks P283 (each stream behaves as an origin does), P443 (a trusted proxy may call the API), P209 and P458.
"""

import os
import re
from pathlib import Path

from _kit import (
    BINARY,
    BOX,
    PROCESSES,
    STANDBY,
    TOKEN,
    failed,
    nginx,
    path,
    run,
    said,
    serve,
    sh,
    spawn,
    stop,
    until,
    verdict,
)
from rig import get

NAME = "live.example.org"
Path(path("hosts")).write_text(f"127.0.0.1 localhost\n11.1.0.1 {NAME}\n")
sh(
    f"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN={NAME} -addext"
    f" subjectAltName=DNS:{NAME}"
    " -addext basicConstraints=CA:FALSE -keyout privkey.pem -out fullchain.pem"
)
os.environ.update(SSL_CERT_FILE=path("fullchain.pem"), SWARMCAST_API_TOKEN=TOKEN)
shipped = Path("deploy/nginx/proxy.conf").read_text().replace(f"/etc/letsencrypt/live/{NAME}", BOX.folder)


def trial(name, site):
    Path(path(name + ".conf")).write_text(site)
    nginx(name + ".conf")
    flags = f"--listen 127.0.0.1:7350 --advertise {NAME}:443 --trusted-proxy 127.0.0.1 --standby {STANDBY}"
    spawn(name, [BINARY, *f"serve --data {name} --cap 100Mbit --input srt://11.1.0.1:9000 {flags}".split()])
    serve(name + "-standby", f"--standby-for {NAME}:443", 2)
    if not until(lambda: "Ready." in said(name), 20):
        failed(said(name))
    sh(f"{BINARY} tracker-key --data {name} > tracker-key")
    flags = "--key tracker-key --listen 11.1.1.1:7350 --metrics 127.0.0.1:7395"
    spawn(name + "-tracker", [BINARY, "tracker", name + "/link", *flags.split()])
    added = run("stream", "add", "derby", "--tickets", "--server", f"https://{NAME}")
    works = {
        "stream add": added.returncode == 0,
        "the standby": until(lambda: get("127.0.0.1:7392", "/readyz")[0] == 200, 20),
        "the tracker": until(lambda: get("127.0.0.1:7395", "/readyz")[0] == 200, 10),
    }
    stop(*PROCESSES)
    return [it for it, does in works.items() if not does], added.stderr.strip()


control = trial("roomy", re.sub(r"client_max_body_size \w+;", "client_max_body_size 64m;", shipped))
if control[0]:
    failed(f"the control gave {control}")
broken, words = trial("shipped", shipped)
print("control: `stream add`, the standby and the tracker all work")
verdict(broken, f"with the shipped file these do not: {broken}. {words}")
