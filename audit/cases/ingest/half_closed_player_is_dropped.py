"""A player that closes its sending side after its request, as `nc -N` and socat do, still gets the video from `watch`.

It belongs beside departed_players_fill_watchs_port.py. Two players ask 5 s before kickoff. The control stays open.
"""

import socket
import time

from _camera import PORTS, Show, begin, clip, sandbox

box = begin()
match, show, port = clip(box, "match.flv", 10, size="160x96"), Show(box, "show", "rtmp"), next(PORTS)
box.watch("viewer", show.link, "--http", f"127.0.0.1:{port}")
sandbox.wait_for(lambda: "Open http" in box.said("viewer"), 10)
players = [socket.create_connection(("127.0.0.1", port), 20) for _ in range(2)]
for player in players:
    player.sendall(b"GET /stream.ts HTTP/1.1\r\nHost: localhost\r\n\r\n")
    player.recv(4096)
players[1].shutdown(socket.SHUT_WR)
time.sleep(5)
show.encode("encoder", match)
control, fault = (len(it.makefile("rb").read(18_800)) for it in players)
if control < 18_800:
    sandbox.failed("the control did not play")
sandbox.verdict(fault < control, f"the half-closed player got {fault} bytes of the {control} that it waited for")
