"""A server accepts a recorded /api/pair request again, from anyone. It then reports that it hears its dead standby, and
deletes the copy from which it would catch up alone. After a crash it serves nothing.

A proxy on the standby's path records one call. The control sends it with its last byte changed. It breaks P470 and
P241.
"""

import json
import socket
import threading
import time

from _kit import ORIGIN, STANDBY, api, ask, failed, serve, stop, until, verdict

calls, AT = [], ("11.1.0.1", 7350)


def pipe(source, sink, copy):
    try:
        while data := source.recv(65536):
            copy += data
            sink.sendall(data)
        sink.shutdown(socket.SHUT_WR)
    except OSError:
        pass


def record(listener):
    for _ in range(200):
        caller, server = listener.accept()[0], socket.create_connection(AT)
        calls.append(bytearray())
        for ends in [(caller, server, calls[-1]), (server, caller, bytearray())]:
            threading.Thread(target=pipe, args=ends, daemon=True).start()


def trial(call):
    global first
    for _ in range(6):
        with socket.create_connection(AT, 5, ("11.50.0.1", 0)) as connection:
            connection.sendall(call)
            status = connection.recv(12)[9:].decode()
        time.sleep(0.5)
    hears = json.loads(ask(ORIGIN, "/status")[2])["hears_partner"]
    stop(first)
    first = serve("first", f"--standby {STANDBY}")
    serves = until(lambda: ask("127.0.0.1:7391", "/readyz")[0] == 200, 20)
    return {"status": status, "hears_partner": hears, "serves after a crash": serves}


first = serve("first", f"--standby {STANDBY}")
threading.Thread(target=record, args=[socket.create_server(("11.1.0.9", 7350))], daemon=True).start()
second = serve("second", "--standby-for 11.1.0.9:7350", 2)
api("PUT", "streams/derby", {})
time.sleep(4)
stop(second)
time.sleep(7)
call = bytes([it for it in calls if b"/api/pair" in it][-2])
control = trial(call[:-1] + bytes([call[-1] ^ 1]))
if control["hears_partner"] or not control["serves after a crash"]:
    failed(f"the control gave {control}")
replayed = trial(call)
print(f"control: {control}")
verdict(replayed["hears_partner"] or not replayed["serves after a crash"], f"replayed: {replayed}")
