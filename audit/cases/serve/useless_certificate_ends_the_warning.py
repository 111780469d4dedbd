"""A certificate has expired, and `no_certificate` warns. It is replaced by one for another name, or by one that is not
valid yet. The server says that it is renewed, and the warning goes, though no browser accepts it (P78).

Control: a good one ends the warning. It needs faketime.
"""

import os
import socket
import ssl
import time

from _serve import BOX, Server, failed, path, sh, verdict
from rig import names

NEW_KEY = "openssl req -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
names(live="11.1.0.1")
sh(f"{NEW_KEY} -x509 -subj /CN=ca -keyout ca.key -out ca.crt")
os.environ["SSL_CERT_FILE"] = path("ca.crt")


def install(name, offset):
    sh(
        f"{NEW_KEY} -subj /CN={name} -addext subjectAltName=DNS:{name} -keyout new.pem -out csr && faketime -f {offset}"
        " openssl x509 -req -in csr -CA ca.crt -CAkey ca.key -days 1 -copy_extensions copy >> new.pem"
        " && mv new.pem live.pem"
    )


def trial(tag, name, offset):
    install("live.test", "-2d")
    server = Server(tag, 1, "--tls-cert", "live.pem", "--advertise", "live.test").start().ready()
    time.sleep(6)
    if "no_certificate" not in str(server.warnings()):
        failed("the expired one gave no warning")
    install(name, offset)
    time.sleep(10)
    try:
        ssl.create_default_context().wrap_socket(
            socket.create_connection(("live.test", 7350)), server_hostname="live.test"
        )
        works = True
    except ssl.SSLError:
        works = False
    warns = "certificate" in str(server.warnings())
    print(f"{tag}: a client accepts it: {works}; the server warns: {warns}")
    BOX.stop_all()
    return works != warns


if not trial("control", "live.test", "+0"):
    failed("the control went wrong")
silent = [it[0] for it in (("other-name", "shop.test", "+0"), ("too-early", "live.test", "+1d")) if not trial(*it)]
verdict(silent, f"there is no warning for {silent}")
