"""`ticket-issuer` is changed on air, and later the standby takes over. "Those who are already watching stay until their
tickets expire" (P63), and HLS players "go on through a takeover" (P54). The control has the takeover alone.
"""

import base64
import json
import time
from pathlib import Path

from _hls import Feed, Player, Site, clip, failed, lacking, path, sh, spans, together, verdict

FRAMES = clip(75)


def coded(data):
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


def trial(name):
    def new_seller(key):
        sh(f"openssl genpkey -algorithm ed25519 -out {key}; openssl pkey -in {key} -pubout -out {key}.pem")
        sh(f"""umask 77; printf '[origin]\\nticket-issuer = ["{path(key)}.pem"]\\n' > {name}.toml""")

    new_seller(name + "-old")
    site = Site(name, f"--hls --require-tickets --config {path(name + '.toml')}")
    site.start("A"), site.start("B"), site.nginx()
    claims = {"aud": Path(site.data("A"), "link").read_text()[12:76], "exp": int(time.time()) + 3600}
    text = coded(b'{"alg":"EdDSA"}') + "." + coded(json.dumps(claims).encode())
    sh(f"printf {text} > {name}.jwt; openssl pkeyutl -sign -inkey {name}-old -rawin -in {name}.jwt -out {name}.sig")
    ticket = text + "." + coded(Path(path(name + ".sig")).read_bytes())
    feed = Feed(FRAMES, site.inputs())
    feed.until(12)
    player = Player(f"{site.edge}/hls/master.m3u8?ticket={ticket}", site.address(1))
    feed.until(22)
    if name == "trial":
        new_seller(name + "-new")
    feed.until(38), site.kill("A"), feed.until(72)
    print(f"{name}: it played {spans(player.frames)}; {player.errors[-1:]}")
    return lacking(player.frames, 55, 65)


control, lost = together(lambda: trial("control"), lambda: trial("trial"))
if control:
    failed("the control stopped")
verdict(lost > 0, f"the player lacks {lost} s of the last 10")
