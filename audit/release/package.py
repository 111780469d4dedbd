"""The program from a package broadcasts to Chromium with nothing of the checkout, as `origin` and as `serve`.

    package.py PROGRAM

`make dist-test` unpacks the .deb and runs this. The commands for `serve` are read from docs/broadcaster/matches.md.
There is no systemd here, so the unit's own command stands for `systemctl`.
"""

import os
import re

from stage import ENCODER, ROOT, conclude, expect, expect_app_plays, expect_page_plays, rig, tab


def start(name, *arguments):
    process = rig.spawn(name, ["swarmcast", *arguments, *rig.Pebble.FLAGS])
    if not rig.wait_for(lambda: "is valid until" in rig.said(name), 60):
        rig.failed("no certificate: " + rig.said(name))
    return process


def publish(url):
    return rig.spawn("encoder", [*ENCODER, *"-f flv -tls_verify 1 -ca_file trusted.crt".split(), url])


def commands(document):
    blocks = re.findall(r"```sh\n(.*?)```", (ROOT / "docs/broadcaster" / document).read_text(), re.S)
    return [re.sub(r"apt-get .*\n", "", it).replace("live.example.org", "live.test") for it in blocks]


rig.names(live="11.1.0.1", ca="11.9.0.1")
rig.Pebble()
rig.sh(f"mount -t tmpfs tmpfs /var/lib && mkdir bin copy && cp {rig.BINARY} bin/swarmcast")
os.environ.update(PATH=f"{rig.path('bin')}:{os.environ['PATH']}", CURL_CA_BUNDLE=os.environ["SSL_CERT_FILE"])

guide = commands("guide.md")
origin = start("origin", *guide[0].split()[1:])
encoder = publish("rtmps://live.test:1935/live/" + rig.sh("cat /var/lib/swarmcast/input-key").strip())
expect_page_plays("the origin's page plays", "https://live.test/")
app = expect_app_plays("an app plays", "/var/lib/swarmcast/link")
status, findings = rig.check("/var/lib/swarmcast/link")
expect("the check passes", status == 0, rig.problems(findings))
rig.sh("cd copy && " + next(it for it in guide if it.startswith("curl")))
rig.spawn("site", "python3 -m http.server --bind 127.0.0.1 --directory copy 8000".split())
rig.wait_for(lambda: rig.get("127.0.0.1:8000", "/")[0], 20)
expect_page_plays("a copy of the page plays", "http://127.0.0.1:8000/")
rig.stop(origin, encoder, app.process)

configure, add = re.split(r"systemctl .*\n", commands("matches.md")[0])
unit = (ROOT / "deploy/systemd/swarmcast-serve.service").read_text()
rig.sh(configure)
start("serve", *re.search(r"ExecStart=\S+ (.*)", unit)[1].replace("%S", "/var/lib").split())
for url in re.findall(r"publish +(\S+)", rig.sh(add)):
    publish(url)
for match in ("derby", "cup"):
    expect_page_plays(f"the page of {match} plays", f"https://live.test/{match}/")
tab("front", "https://live.test/")
is_listed = rig.wait_for(lambda: all(it in tab("front")["text"] for it in ("City v United", "Rovers v Town")), 20)
expect("the front page lists both", is_listed, tab("front"))
conclude("the package broadcasts one match, and two")
