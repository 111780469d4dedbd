#!/usr/bin/env python3
"""A stranger who knows a port of a browser's can fill its uplink with answers to connectivity checks.

A real Chromium watches a free stream. The stranger sends 2,000 checks a second to its ports, with a user name that
is wrong. A peer learns one from each answer, and the script looks them up instead. An app answers strangers with
250 kbit/s at most, so that is the limit here. The control is that the browser has a port open.

    python3 browser_answers_every_check.py target/release/swarmcast      (needs web/dist, chromium and ffmpeg)
"""
import re, sys, time, zlib
from rig import *

BROWSER, STRANGER, KBPS_ALLOWED, CHECKS_PER_S, FLOOD_S = "198.18.1.1", "198.18.200.1", 250, 2_000, 5


def check():
    attributes = struct.pack(">HH", 6, 12) + b"wrong:caller" + struct.pack(">HH", 8, 20) + bytes(20)
    message = struct.pack(">HHI", 1, len(attributes) + 8, 0x2112A442) + os.urandom(12) + attributes
    return message + struct.pack(">HHI", 0x8028, 4, zlib.crc32(message) ^ 0x5354554E)


def flood(ports):
    """Prints the IP bytes that were sent, and that came back."""
    udp, sent, got, began = socket.socket(type=socket.SOCK_DGRAM), 0, 0, time.time()
    udp.setblocking(False)
    for number in range(CHECKS_PER_S * FLOOD_S if ports else 0):
        sent += udp.sendto(check(), (BROWSER, ports[number % len(ports)])) + 28
        time.sleep(max(0, began + number / CHECKS_PER_S - time.time()))
        try:
            while True:
                got += len(udp.recv(1500)) + 28
        except BlockingIOError:
            pass
    print(json.dumps([sent, got, time.time() - began]))


run_job(globals())
with Rig(sys.argv[1]) as rig:
    for name, address in ("o", ORIGIN), ("b", BROWSER), ("x", STRANGER):
        rig.host(name, address, loss=0)
    sh(f"ip -n {rig.ns('b')} route add default via {ORIGIN}")
    clip = f"{rig.work}/clip.ts"
    sh(f"ffmpeg -v error -f lavfi -i testsrc2=320x180:25 -t 90 -c:v libx264 -preset ultrafast -pix_fmt yuv420p -g 50 -b:v 500k {clip}")
    rig.origin(20_000, "--input", clip, "--page", "web/dist")
    flags = "--headless --no-sandbox --disable-gpu --autoplay-policy=no-user-gesture-required --remote-debugging-port=0".split()
    browser = rig.run("b", ["chromium", *flags, f"--user-data-dir={rig.work}/profile", f"http://{ORIGIN}:{PORT}/"], "chromium")
    try:
        time.sleep(30)
        sockets = sp.check_output(["ip", "netns", "exec", rig.ns("b"), "ss", "-Hlun4"], text=True)
        ports = [int(port) for port in re.findall(r":(\d+) ", sockets) if port != "5353"]
        sent, got, seconds = rig.job("x", "flood", ports)()
    finally:
        os.killpg(browser.pid, 9)
if not ports:
    print("control: the browser had no port open")
    sys.exit(2)
kbps = got * 8 / 1000 / seconds
print(f"{sent} IP bytes of checks to {len(ports)} ports drew {got}, which is {kbps:.0f} kbit/s")
sys.exit(int(kbps > KBPS_ALLOWED))
