"""Under `serve`, a seller is dropped on the first server alone, and a tracker has its link from before the pair (P74,
P112, P171).

After a takeover that seller's tickets must be refused, and the tracker must serve a new match. After the end, `check`
must fetch the paid replay. The control is another seller, which both list.
"""

import base64
import json
import re
import time
from pathlib import Path

from _pair import BINARY, Viewer, encode, failed, metrics, pair, path, run, said, sh, spawn, verdict, wait_for
from rig import check, problems

for name in ("shop", "stolen"):
    sh(f"openssl genpkey -algorithm ed25519 -out {name}.key && openssl pkey -in {name}.key -pubout -out {name}.pem")
first, standby = pair("pair", 1, "--rewind", "1h", "--ticket-issuer", "shop.pem", start=False)
standby.flags += ["--ticket-issuer", "stolen.pem"]
first.start(), standby.start(), first.ready(), standby.ready()
Path(path("old-link")).write_text(re.sub(r"&standby=[^&\s]*", "", Path(path(first.data), "link").read_text()))
Path(path("tracker.key")).write_text(run("tracker-key", "--data", first.data, "--for", "11.9.0.1:7351").stdout)
spawn("tracker", [BINARY, "tracker", "old-link", *"--key tracker.key --listen 11.9.0.1:7351".split()])
match = first.add("cup", tickets=True)
encode("encoder", match)
first.await_state("cup", "live")


def sell(seller):
    def encoded(it):
        return base64.urlsafe_b64encode(it).rstrip(b"=").decode()

    claims = {"aud": match["audiences"]["stream"], "exp": int(time.time()) + 3600}
    signed = encoded(b'{"alg":"EdDSA","typ":"JWT"}') + "." + encoded(json.dumps(claims).encode())
    Path(path("signed")).write_text(signed)
    sh(f"openssl pkeyutl -sign -rawin -inkey {seller}.key -in signed -out signature")
    return f"{match['link']}&ticket={signed}.{encoded(Path(path('signature')).read_bytes())}"


def plays(seller):
    viewer = Viewer(seller, sell(seller))
    wait_for(lambda: viewer.plays() or viewer.process.poll() is not None, 15)
    return bool(viewer.plays())


def has_tracker(server, name):
    """A match that is added while the servers are apart has its id after its name."""
    return any(count for it, count in metrics(server.dashboard).items() if it.startswith(f'trackers{{stream="{name}'))


if not wait_for(lambda: has_tracker(first, "cup"), 20):
    failed("the tracker never served")
time.sleep(5)
warned = standby.warnings()
first.kill()
time.sleep(3)
if not plays("shop"):
    failed("the control's ticket is refused")
encode("second-encoder", standby.add("derby"), ["standby"])
harms = {
    "no warning": not any("settings_differ" in it for it in warned),
    "no word of the old link": "old_link" not in said("tracker"),
    "the dropped seller's tickets play": plays("stolen"),
    "the tracker misses a new match": not wait_for(lambda: has_tracker(standby, "derby"), 15),
}
standby.stream("end", "cup")
wait_for(lambda: standby.status("cup").get("state") == "over", 30)
findings = check(sell("shop"))[1]
print(*problems(findings), sep="\n")
harms["check does not fetch the replay"] = findings.get("viewer replay", {}).get("outcome") != "ok"
verdict(any(harms.values()), f"{[it for it in harms if harms[it]] or 'no harm'}")
