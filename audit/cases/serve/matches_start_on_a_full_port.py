"""U9. Thirty matches kick off together while strangers hold every connection that the port allows (P301).

The server may have 1,024 descriptors. Each match should be recorded whole. The control has no strangers.
"""

import contextlib
import os
import socket
import threading
import time

from _serve import Server, clip, encode, failed, pictures_in, said, verdict, wait_for

MATCHES, SECONDS = 30, 6
clip("clip.mp4", SECONDS)


def crowd(server, held, until):
    """Strangers from many networks, who call again whenever they are turned away."""
    for nth in range(20_000):
        if time.time() > until:
            return
        with contextlib.suppress(OSError):
            held.append(socket.create_connection((server.ip, 7350), 0.05, (f"11.{100 + nth % 99}.{nth % 251}.1", 0)))
            held[-1].sendall(b"GET /m0/status HTTP/1.1\r\nHost: x\r\n\r\n")
        time.sleep(0.002)


def trial(name, nth, has_strangers):
    server, held = Server(name, nth, "--retain", "32MB"), []
    server.wrap = ["prlimit", "--nofile=1024:1024"]
    server.start().ready()
    matches = [server.add(f"m{it}") for it in range(MATCHES)]
    if has_strangers:
        threading.Thread(target=crowd, args=(server, held, time.time() + 22), daemon=True).start()
        if not wait_for(lambda: len(held) > 900, 20):
            failed("the strangers did not get in")
    encoders, most = [encode(f"{name}-{n}", it, sides=["main"]) for n, it in enumerate(matches)], 0
    for _ in range(400):
        most = max(most, len(os.listdir(f"/proc/{server.process.pid}/fd")))
        if all(it.poll() is not None for it in encoders):
            break
        time.sleep(0.1)
    time.sleep(2)
    print(f"{name}: it ran out of descriptors {said(name).count('Too many open files')} times")
    short = sum(pictures_in(it["recording"]) < 25 * SECONDS for it in matches)
    print(f"{name}: up to {most} descriptors were open, and {short} recordings are short")
    return short


if trial("control", 1, False):
    failed("the control was not recorded whole")
short = trial("full", 2, True)
verdict(short, f"{short} of {MATCHES} recordings are short")
