"""P67, P282: one ticket can be used from five addresses, by HLS players too.

televisions.md says to put our nginx behind a CDN, to name that in `set_real_ip_from`, and to have it pass on the
player's address in X-Forwarded-For. This script is the CDN, and brings one ticket from 12 networks. The trigger does
just what the manual says. The control also has `real_ip_header X-Forwarded-For`.
"""

import os
import re
import time
import urllib.error
import urllib.request

from _feeds import PORTS, Origin, begin, clip, sandbox, together

box = begin()
source = clip(box, "source.flv", 40)
HEADER = "real_ip_header X-Forwarded-For;"


def status_for(url, address):
    try:
        return urllib.request.urlopen(
            urllib.request.Request(url, headers={"X-Forwarded-For": address}), timeout=10
        ).status
    except OSError as error:
        return getattr(error, "code", 0)


def run(name, names_header):
    port = next(PORTS)
    origin = Origin(
        box, name, "rtmp", "--require-tickets", "--edge", f"http://127.0.0.1:{port}", "--edge-budget", "1Gbit"
    )
    origin.encoder(source, origin.rtmp)
    os.mkdir(folder := box.path(name + "-nginx"))
    ours = re.sub("/var/(lib|log)/nginx", folder, box.read(name + "/edge-nginx.conf")).replace(":7359", f":{port + 1}")
    added = "set_real_ip_from 127.0.0.1; " + HEADER * (names_header and "real_ip_header" not in ours)
    added += " ".join(f"{it}_temp_path {it};" for it in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    with open(folder + "/nginx.conf", "w") as file:
        file.write(f"daemon off; user root root; pid nginx.pid; events {{}} http {{ access_log off; {added}\n{ours} }}")
    box.spawn(name + "-nginx", ["nginx", "-p", folder, "-c", "nginx.conf", "-e", "error.log"])
    ticket = re.search(r"ticket=\S+", box.run("ticket", "--data", name, text=True).stdout)[0]
    url = f"http://127.0.0.1:{port}/hls/master.m3u8?{ticket}"
    sandbox.wait_for(lambda: time.sleep(1) or status_for(url, "198.18.0.7") == 200, 25)
    return [status_for(url, f"198.18.{nth}.7") for nth in range(12)].count(200)


is_in_manual = "real_ip_header" in open("docs/broadcaster/televisions.md").read()
control, trigger = together(lambda: run("control", True), lambda: run("trigger", is_in_manual))
print(
    f"one ticket let in {control} of 12 networks with real_ip_header, and {trigger} of 12 when set up as in the manual"
)
if control != 5:
    sandbox.failed("the control did not let in five")
sandbox.verdict(trigger > 5, "whether a ticket works from over five addresses behind a CDN")
