"""`swarmcast send` is to stop if a key or a certificate is refused. It does so only if the origin is up as it starts.

If the origin starts a moment later, `send` takes the encoder's whole match and drops it, and the encoder sees no fault.
Control: the same wrong key and untrusted certificate, with the origin started first.
"""

import os
import subprocess as sp
import sys
import time

sys.path.insert(1, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from sandbox import Sandbox, failed, seal, verdict, wait_for

seal()
BOX, KEY = Sandbox(sys.argv[1], in_memory=True), "the-right-stream-key"
CERTIFY = """openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=live -keyout live.key
    -out live.crt -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"""
ENCODE = "ffmpeg -v error -re -f lavfi -i testsrc2=size=320x180 -c:v libx264 -preset ultrafast -g 25 -f mpegts -"
sp.run(CERTIFY.split(), cwd=BOX.folder, check=True, capture_output=True)


def stops(refused, is_origin_first):
    name = f"{refused}-{is_origin_first}"

    def start_origin():
        tls = ["--tls-cert", "live.crt", "--tls-key", "live.key", "--input", "rtmps://127.0.0.1:1935"]
        BOX.origin(name, "--listen", "127.0.0.1:7350", "--cap", "20Mbit", "--input-key", KEY, *tls)
        time.sleep(1)

    if is_origin_first:
        start_origin()
    key, env = ("another-stream-key", {"SSL_CERT_FILE": "live.crt"}) if refused == "key" else (KEY, {})
    encoder = BOX.spawn("encoder", ENCODE.split(), stdout=sp.PIPE)
    command = [BOX.program, "send", "--input", "-", "--to", f"rtmps://127.0.0.1:1935/live/{key}"]
    send = BOX.spawn(f"send-{name}", command, env, stdin=encoder.stdout)
    if not is_origin_first:
        time.sleep(2)
        start_origin()
    has_stopped = wait_for(lambda: send.poll() is not None, 20)
    said = BOX.said(f"send-{name}").strip().split("\n")[-1]
    print(f"origin {'first' if is_origin_first else 'second'}: send {'stopped' if has_stopped else 'runs on'}: {said}")
    if refused not in said:
        failed(f"the {refused} was not refused")
    BOX.stop_all()
    return has_stopped


if not all(stops(it, True) for it in ("key", "certificate")):
    failed("the control did not stop")
going = [it for it in ("key", "certificate") if not stops(it, False)]
verdict(going, f"send went on after a refusal of: {going}")
