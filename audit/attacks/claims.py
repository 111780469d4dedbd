"""Callers who never connect, and only tell the origin's tracker what is not so."""

import os
import subprocess
import time
from pathlib import Path

from . import attack, require, understood
from .browser import MAX_JOIN_S
from .tracker import ADMITTED, CONE, COOKIE, DENIED, FED_BY_ORIGIN, NAT_UNTESTED, PEER_REQUEST, PEER_RESPONSE, SEALED_REQUEST, WITH_CREDENTIAL, Caller


def keep_announcing(target, callers, **claims):
    """Returns how many announcements were accepted."""
    accepted = 0
    while target.time_left():
        for caller in callers:
            accepted += bool(caller.ask(caller.announcement(**claims), PEER_RESPONSE))
            if not target.time_left():
                break
        time.sleep(0.5)
    understood(accepted > 5 * len(callers), f"only {accepted} announcements were accepted")
    return accepted


@attack(paid=False, other_kbps=(7_000,), cap_kbps=28_000, viewer_flags=("--quality", "lowest"))
def invented_audience(target):
    "One address invents 600 viewers of a heavier rendition that nobody watches, so that it gets the origin's cap."
    callers = [Caller(target) for _ in range(600)]
    return f"{keep_announcing(target, callers, flags=CONE | ADMITTED, rendition=1)} lies were accepted"


@attack(paid=False, prefixes=2, viewers=14, uplinks_kbps=(1_500, 8_000))
def false_dedication(target):
    "Two prefixes say that they are watching from the origin and may have no other path, so that it keeps whole streams for them."
    callers = [Caller(target, address) for address in target.addresses * 3]
    flags = CONE | NAT_UNTESTED | ADMITTED | FED_BY_ORIGIN
    return f"{keep_announcing(target, callers, flags=flags, played=16)} lies were accepted"


@attack(prefixes=8, cap_kbps=40_000)
def forged_tickets(target):
    "One address offers 40,000 forged tickets and passes a second, while eight viewers with good ones join."
    caller = Caller(target)
    # Its last byte keeps it below the group's order, so that it takes a whole check to refuse.
    point = bytes([9]) + bytes(31)
    signature = point + os.urandom(31) + b"\0"
    paid_pass = b"\x40" + point + bytes(8) + b"\x7f" * 8 + signature
    asked = caller.request(PEER_REQUEST, b"\1")
    shown = asked[:1] + bytes([WITH_CREDENTIAL]) + paid_pass + signature + asked[1:]
    understood(caller.ask(shown, DENIED), "the origin did not refuse the pass")
    # Ed25519's base point, so that it takes a whole key agreement to refuse.
    forgeries = [shown, caller.request(SEALED_REQUEST, b"\x58" + b"\x66" * 31 + bytes([110]) + os.urandom(110))]
    # One that does not open gets no answer, but from a port that has no cookie it gets a cookie, if it parses.
    understood(Caller(target).ask(forgeries[1], COOKIE), "the origin could not read the sealed ticket")
    links = [subprocess.check_output([target.program, "ticket", "--data", target.data, "--valid", "1h"], text=True) for _ in target.addresses]
    outputs = [Path(target.data).with_name(f"newcomer{number}.ts") for number in range(len(links))]
    began, sent, viewers, waits = time.time(), 0, [], {}
    while target.time_left():
        elapsed = time.time() - began
        for _ in range(min(100, int(elapsed * 40_000) - sent)):
            sent += bool(caller.udp.send(forgeries[sent % 2]))
        if elapsed > 2 + len(viewers) and (number := len(viewers)) < len(links):
            flags = ["--listen", f"{target.addresses[number]}:0", "--no-port-mapping", "--output", outputs[number]]
            watch = [target.program, "watch", links[number].strip(), *flags]
            viewers.append((elapsed, subprocess.Popen(watch, stdin=subprocess.DEVNULL, stderr=subprocess.DEVNULL)))
        for (started, _), output in zip(viewers, outputs):
            if output not in waits and output.exists() and output.stat().st_size:
                waits[output] = elapsed - started
        time.sleep(0.0005)
    for _, viewer in viewers:
        viewer.terminate()
    slowest = max(waits.get(it, float("inf")) for it in outputs)
    evidence = f"{sent} forgeries; {len(waits)} of {len(outputs)} viewers got in, the slowest in {slowest:.1f} s"
    require(slowest <= MAX_JOIN_S, evidence)
    return evidence
