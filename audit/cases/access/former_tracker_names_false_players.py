"""The password that nginx shows to trackers outlasts a withdrawal, so a former tracker can take leases at the others.

The control is the same request from the edge, with whatever certificate its file has it show to trackers.
"""

import http.client
import re
import ssl
import time

from _kit import BINARY, BOX, EDGE, WITH_EDGE, ask, failed, nginx, origin, run, sh, spawn, until, verdict

TRACKER, OWN_NAME, MASTER = "11.1.1.1:7350", "origin.swarmcast.invalid", "/hls/master.m3u8"
origin("match", "red", f"{WITH_EDGE} --tracker {TRACKER}", 60)
sh(f"{BINARY} tracker-key --data match > kept && {BINARY} tracker-key --data match > stolen")
spawn("tracker", [BINARY, "tracker", "match/link", "--key", "kept", "--listen", TRACKER])
site = BOX.read("match/edge-nginx.conf")
known = re.findall(r"Swarmcast-Hls-Key (\w+)", site)[-1]
edges = next(iter(re.findall(r'^ *proxy_ssl_certificate "(.*)"', site, re.M)), None)


def leases(password, certificate=None):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    certificate and context.load_cert_chain(certificate)
    connection = http.client.HTTPConnection(TRACKER, timeout=5)
    try:
        connection.connect()
        connection.sock = context.wrap_socket(connection.sock, server_hostname=OWN_NAME)
        connection.request("GET", MASTER, headers={"Swarmcast-Hls-Key": password, "X-Forwarded-For": "11.5.0.1"})
        return connection.getresponse().status == 302
    except (OSError, http.client.HTTPException):
        return False
    finally:
        connection.close()


if not until(lambda: leases(known, edges), 30) or leases("0" * 32, edges):
    failed("the tracker does not go by the password")
with open(BOX.path("telling.conf"), "w") as file:
    file.write(site.replace("server_tokens off;", "server_tokens off; add_header Asked $upstream_addr always;"))
nginx("telling.conf")
if not until(lambda: ask(EDGE, MASTER, "11.5.0.2")[1].get("Asked") == TRACKER, 20):
    failed("the tracker does not answer nginx itself")
if run("tracker-key", "--data", "match", "--withdraw", BOX.read("stolen").split()[1]).returncode:
    failed("the key was not withdrawn")
time.sleep(5)
if not until(lambda: leases(known, edges), 10):
    failed("the edge is refused after a withdrawal")
plain = ask(TRACKER, MASTER, "11.6.0.1", headers={"Swarmcast-Hls-Key": known, "X-Forwarded-For": "11.5.0.1"})[0] == 302
ways = {"in the clear": plain, "by TLS": leases(known)}
ways["with another certificate"] = leases(known, BOX.path("match/edge-certificate.pem"))
verdict(any(ways.values()), f"whether the password works after a withdrawal: {ways}")
