"""A paid origin with a certificate prints an http:// address for televisions, so each buyer's ticket crosses the
network in the clear. The control is `swarmcast serve` with the same flags, whose API gives https://.

docs/broadcaster/televisions.md: "The origin prints the address", and "the ticket is in the address, so use HTTPS".
"""

import os
import re
import subprocess as sp
from pathlib import Path

from _kit import api, failed, origin, origins_ticket, path, said, serve, sh, stop, until, verdict

NAME = "live.example.org"
Path(path("hosts")).write_text(f"127.0.0.1 localhost\n11.1.0.1 {NAME}\n")
sh(
    f"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN={NAME} -addext"
    f" subjectAltName=DNS:{NAME}"
    " -addext basicConstraints=CA:FALSE -keyout key.pem -out chain.pem"
)
os.environ["SSL_CERT_FILE"] = path("chain.pem")
FLAGS = f"--hls --advertise {NAME} --tls-cert chain.pem --tls-key key.pem"
server = serve("server", FLAGS)
control = api("PUT", "streams/final", {"tickets": True})["hls"]
stop(server)
if not control.startswith("https://"):
    failed(f"serve gives {control}")
origin("match", "red", FLAGS + " --require-tickets")
printed = re.search(r"\S+master\.m3u8\S*", said("match"))[0]
until(lambda: "live:" in said("match"), 60)
address = printed.replace("TICKET", origins_ticket("match"))
if sp.run(
    ["ffmpeg", "-v", "error", "-i", address, "-t", "1", "-f", "null", "-"], timeout=30, stdin=sp.DEVNULL
).returncode:
    failed(f"{printed} does not play")
print(f"control: serve gives {control}")
verdict(not printed.startswith("https://"), f"origin prints {printed}, which plays")
