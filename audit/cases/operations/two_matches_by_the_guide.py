"""The commands of docs/broadcaster/matches.md put two matches on port 443, with a certificate and RTMPS.

They are read from that page. There is no systemd here, so the unit's own command stands for `systemctl`.
"""

import json
import os
import re
from pathlib import Path

from rig import BINARY, Pebble, Viewer, check, failed, names, path, problems, said, sh, spawn, verdict, wait_for

blocks = re.findall(r"```sh\n(.*?)```", Path("docs/broadcaster/matches.md").read_text(), re.S)
blocks = [it.replace("live.example.org", "live.test") for it in blocks]
configure, add = re.split(r"systemctl .*\n", re.sub(r"apt-get .*\n", "", blocks[0]))
unit = Path("deploy/systemd/swarmcast-serve.service").read_text()
command = re.search(r"ExecStart=\S+ (.*)", unit)[1].replace("%S", "/var/lib").split()

names(live="11.1.0.1", ca="11.9.0.1")
Pebble()
sh(f"mount -t tmpfs tmpfs /var/lib && mkdir bin && ln -s {BINARY} bin/swarmcast")
os.environ.update(PATH=f"{path('bin')}:{os.environ['PATH']}", CURL_CA_BUNDLE=os.environ["SSL_CERT_FILE"])
sh("ffmpeg -v error -f lavfi -i testsrc2=size=160x90:rate=25 -f lavfi -i sine -t 90 -g 25 -pix_fmt yuv420p clip.mp4")

sh(configure)
spawn("serve", [BINARY, *command, *Pebble.FLAGS])
printed = sh(add)
if not wait_for(lambda: "is valid until" in said("serve"), 60):
    failed("no certificate: " + said("serve"))
for url in re.findall(r"publish +(\S+)", printed):
    spawn(
        "encoder", [*"ffmpeg -v error -re -i clip.mp4 -c copy -f flv -tls_verify 1 -ca_file trusted.crt".split(), url]
    )
links = re.findall(r"link +(\S+)", printed)
viewers = [Viewer(f"viewer-{nth}", link, "--peers", ["share", "none"][nth]) for nth, link in enumerate(links)]
faults = [] if wait_for(lambda: all(len(it.plays()) > 10 for it in viewers), 40) else ["a viewer has no picture"]
faults += [it for link in links for it in problems(check(link)[1]) if ": failed" in it]

os.environ["TOKEN"] = Path("/var/lib/swarmcast-serve/api-token").read_text().strip()
curl = next(it for it in blocks if it.startswith("curl"))
if json.loads(sh(curl)).get("page") != "https://live.test/semi/":
    faults.append("the API gave no page")
if "https://" not in json.loads(sh(curl.replace("https://live.test", "http://live.test:443"))).get("error", ""):
    faults.append("the API took a token in the clear")
verdict(faults or len(links) != 2, f"{len(links)} matches; {faults or 'both play, and pass the check'}")
