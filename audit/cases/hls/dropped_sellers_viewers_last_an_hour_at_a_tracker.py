"""With a separate tracker, a dropped seller's viewers are cut off within about an hour, though "those who are already
watching stay until their tickets expire" (P63). To save that hour, libfaketime moves the origin's wall clock on by 72
minutes, in steps. The ticket lasts for five hours. The control keeps its seller.
"""

import base64
import glob
import json
import time
from pathlib import Path

from _hls import BINARY, Feed, Site, clip, failed, path, said, sh, spawn, together, verdict

FRAMES, FAKETIME = clip(100), glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0]


def coded(data):
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


def trial(name):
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
    spawn(name + "T", f"{BINARY} tracker {link} --key {path(name + '.tk')} --listen {tracker} --cap 50Mbit".split())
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
    for step in range(1, 17):
        feed.until(30 + 3 * step), clock.write_text(f"+{270 * step}")
    feed.until(95)
    print(f"{name}: {said(name + 'V').splitlines()[-1]}")
    return viewer.poll() is not None


control, is_cut_off = together(lambda: trial("control"), lambda: trial("trial"))
if control:
    failed("the control stopped")
verdict(is_cut_off, "the viewer was cut off" if is_cut_off else "the viewer stayed")
