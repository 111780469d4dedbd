"""Sits on an app's path to the origin, and fetches whatever it hears the app ask for."""

import contextlib
import re
import socket
import threading

from _kit import BOX, ORIGIN, ask, failed, origin, run, until, verdict

PATH, heard = "11.3.0.1", []
listener = socket.create_server((PATH, 7350))


def pass_on(source, sink):
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            heard.extend(re.findall(r"GET (/edge/\S+\.bin)", data.decode("latin1")))
            sink.sendall(data)
        sink.shutdown(socket.SHUT_WR)


def accept():
    while True:
        ends = listener.accept()[0], socket.create_connection((ORIGIN.split(":")[0], 7350))
        for direction in ends, ends[::-1]:
            threading.Thread(target=pass_on, args=direction, daemon=True).start()


def listen(flags=""):
    origin("match", "red", "--require-tickets " + flags, 60)
    threading.Thread(target=accept, daemon=True).start()
    link = run("ticket", "--data", "match").stdout.strip().replace(ORIGIN, f"{PATH}:7350")
    BOX.watch("buyer", link, "--peers", "none", output="/dev/null")
    if not until(lambda: any(it["event"] == "played" for it in BOX.events("buyer")), 30):
        failed("the buyer cannot watch")
    if heard and ask(ORIGIN, heard[-1][:-5] + "01"[heard[-1][-5] == "0"] + ".bin", "11.6.0.1")[0] == 200:
        failed("an object needs no key")
    got = [ask(ORIGIN, it, "11.6.0.1")[0] for it in heard[-2:]]
    verdict(200 in got, f"{len(heard)} addresses were read, and the last were answered {got}")
