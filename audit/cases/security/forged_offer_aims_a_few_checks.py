#!/usr/bin/env python3
"""An offer with a forged source made a browser send a bystander a ration of checks, at a gain.

A real Chromium watches a free stream. A stranger forges the bystander's address, as an app's, on a request and then on an
offer. The control is what the bystander gets from the browser before that. Forty more offers show the ration.

    python3 forged_offer_aims_a_few_checks.py target/release/swarmcast      (needs web/dist, chromium and ffmpeg)
"""
import select, sys, time
from rig import *
from stranger import *

BROWSER, STRANGER, BYSTANDER, GAIN_ALLOWED = "198.18.1.1", "198.18.200.1", "198.18.9.9", 3
PORTS, IP_TRANSPARENT = range(5001, 5042), 19


def attack(deadline):
    caller, at, rounds = Caller(STRANGER), -1, []
    while at < 0 and time.time() < deadline:
        time.sleep(1)
        reply = caller.ask(PEER_REQUEST, b"\x0c", PEER_RESPONSE, flags=ADMITTED) or b""
        at = reply.find(b"\6\1\x57")
    for ports in (PORTS[:1], PORTS[1:]) if at >= 0 else ():
        began, sent = time.time(), 0
        for port in ports:
            with socket.socket(type=socket.SOCK_DGRAM) as udp:
                udp.setsockopt(socket.SOL_IP, IP_TRANSPARENT, 1), udp.bind((BYSTANDER, port))
                offer = b"\x0f\2" + reply[at:at + 19] + os.urandom(8 + 32) + b"\4abcd\x16" + os.urandom(11).hex().encode()
                for datagram in request(PEER_REQUEST, b"\0"), offer:
                    sent += udp.sendto(datagram, (ORIGIN, PORT)) + 28
                    time.sleep(0.03)
        time.sleep(12)
        rounds.append((began, len(ports), sent))
    assert not rounds or is_answered(STRANGER, offer), "no such offer reaches the browser"
    print(json.dumps(rounds))


def bystander(seconds):
    """Counts what comes from the browser, and answers nothing."""
    ports, rows, end = [socket.socket(type=socket.SOCK_DGRAM) for _ in PORTS], [], time.time() + seconds
    for port, udp in zip(PORTS, ports):
        udp.bind((BYSTANDER, port))
    while time.time() < end:
        arrivals = [udp.recvfrom(1500) for udp in select.select(ports, [], [], 0.2)[0]]
        rows += [(time.time(), len(datagram) + 28) for datagram, (source, _) in arrivals if source == BROWSER]
    print(json.dumps(rows))


run_job(globals())
with Rig(sys.argv[1]) as rig:
    for name, address in ("o", ORIGIN), ("b", BROWSER), ("x", STRANGER), ("t", BYSTANDER):
        rig.host(name, address, loss=0)
    sh(f"ip -n {rig.ns('b')} route add default via {ORIGIN}")
    clip = f"{rig.work}/clip.ts"
    sh(f"ffmpeg -v error -f lavfi -i testsrc2=320x180:25 -t 150 -c:v libx264 -preset ultrafast -pix_fmt yuv420p -g 50 -b:v 500k {clip}")
    rig.origin(20_000, "--input", clip, "--page", "web/dist")
    rig.began = time.time()
    flags = "--headless --no-sandbox --disable-gpu --autoplay-policy=no-user-gesture-required --remote-debugging-port=0".split()
    browser = rig.run("b", ["chromium", *flags, f"--user-data-dir={rig.work}/profile", f"http://{ORIGIN}:{PORT}/"], "chromium")
    wire = rig.job("t", "bystander", 75)
    try:
        rounds = rig.job("x", "attack", rig.began + 45)()
        rows = wire()
    finally:
        os.killpg(browser.pid, 9)
if not rounds:
    print("the browser was never named by the tracker")
    sys.exit(2)
before = sum(n for t, n in rows if t < rounds[0][0])
print(f"control: the bystander got {before} bytes before any offer")
gains = []
for began, count, sent in rounds:
    got = [n for t, n in rows if 0 <= t - began < 12]
    gains.append(sum(got) / sent)
    print(f"{count} offers, {sent} IP bytes: the bystander got {len(got)} packets, {sum(got)} IP bytes, a gain of {gains[-1]:.0f}")
sys.exit(2 if before else int(max(gains) > GAIN_ALLOWED))
