"""While there is no video, players that have left keep their places at `watch`, so the next gets 503 (P41, P17).

Before kickoff a player asks for /stream.ts, gives up and tries again, 40 times. Then one asks, and stays.
In the control the first tried 20 times.
"""

import socket
import time

from _camera import PORTS, Show, begin, clip, sandbox, together

box = begin()
match = clip(box, "match.flv", 10, size="160x96")


def ask(port):
    player = socket.create_connection(("127.0.0.1", port), 15)
    player.sendall(b"GET /stream.ts HTTP/1.1\r\nHost: localhost\r\n\r\n")
    return player, player.recv(4096)[9:12].decode()


def run(name, tries):
    show, port = Show(box, name, "rtmp"), next(PORTS)
    box.watch(name + "-viewer", show.link, "--http", f"127.0.0.1:{port}")
    sandbox.wait_for(lambda: "Open http" in box.said(name + "-viewer"), 10)
    for _ in range(tries):
        ask(port)[0].close()
        time.sleep(0.2)
    time.sleep(12)
    player, status = ask(port)
    show.encode("encoder", match)
    plays = status == "200" and bool(player.recv(4096))
    print(f"{name}: 12 s after {tries} tries, the only player got {status}")
    return plays


control, trigger = together((run, "few", 20), (run, "many", 40))
if not control:
    sandbox.failed("the control did not play")
sandbox.verdict(not trigger, f"the player {'played' if trigger else 'was refused'}")
