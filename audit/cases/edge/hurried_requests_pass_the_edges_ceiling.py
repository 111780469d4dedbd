"""Our nginx counts a wide object as a narrow one if its lease's limit first refuses the request, so one buyer
draws well over the budget (P190, P6058).

A paid stream of 9 Mbit/s has a budget of 100 Mbit/s. One ticket is used seven times from one address, which gives seven
permits. Each uses up its burst, and then asks for one cached object for 12 s: 20 times a second in the control, and
then as fast as nginx answers. Only the bytes of answers with video are counted, by nginx's own log. All traffic is on a
sealed loopback. """

import contextlib
import os
import re
import selectors
import socket
import sys
import threading
import time

sys.path[:0] = [os.path.abspath("audit/cases"), os.path.abspath("audit/cases/core")]
from _video import FPS, Video  # noqa: E402
from sandbox import Sandbox, failed, seal, verdict, wait_for  # noqa: E402

BUDGET, PERMITS, WARM_UP, SECONDS, MOST_REQUESTS = 100e6, 7, 10, 12, 600_000

seal()
box = Sandbox(sys.argv[1], in_memory=True)
flags = "--listen 127.0.0.1:7350 --cap 40Mbit --bitrate 9Mbit --require-tickets --edge http://127.0.0.1:8080"
origin, _ = box.origin("a", *flags.split(), "--edge-budget", "100Mbit")
text = box.read("a/edge-nginx.conf").replace("/var/lib/nginx", box.folder)
text = text.replace("/var/log/nginx/swarmcast.log", box.path("edge.log"))
# The second log only shows each app's own permit, which its user could read off the wire.
seen = f"access_log {box.path('permits.log')} permits if=$is_app;"
text = text.replace("keepalive_requests 100000;\n    access_log", f"keepalive_requests 100000; {seen}\n    access_log")
paths = "".join(f"{it}_temp_path {box.path(it)};" for it in "client_body proxy fastcgi uwsgi scgi".split())
with open(box.path("conf"), "w") as file:
    file.write(
        f"daemon off; user root; pid {box.path('pid')}; events {{ worker_connections 4096; }} http {{ {paths}"
        f" log_format permits $http_accept; map $http_user_agent $is_app {{ '' 0; default 1; }} {text} }}"
    )
box.spawn("nginx", ["nginx", "-c", box.path("conf"), "-e", box.path("nginx.errors")])


def feed():
    video, began = Video(1, 0, 9000), time.time()
    for frame in range(150 * FPS):
        time.sleep(max(0, began + frame / FPS - time.time()))
        with contextlib.suppress(BrokenPipeError):
            origin.stdin.write(video.next_frame())


def permits():
    return sorted(set(re.findall(r"lease=([\w-]{32})", box.read("permits.log"))))


def log():
    rows = [it.split() for it in box.read("edge.log").split("\n")[:-1]]
    return [(float(it[0]), int(it[2]), it[4]) for it in rows if it[1] == "200"]


def log_of_new_app():
    """Objects are cached for a minute, so this finds a fresh one."""
    app = box.watch("again", link, "--peers", "none")
    time.sleep(4)
    app.terminate(), app.wait(), time.sleep(1.2)
    return log()


def ask(path, pause):
    """Returns the most that nginx sent of video in any ten seconds, over the budget."""
    selector, began, count = selectors.DefaultSelector(), time.time(), 0
    # This names a narrow object that is long gone. Asking for it uses up each permit's burst.
    gone = re.sub(r"/\d{10}-", "/0-", path)
    for permit in permits()[:PERMITS]:
        selector.register(socket.create_connection(("127.0.0.1", 8080)), selectors.EVENT_READ, [permit, 0, 0])
    while time.time() < began + WARM_UP + SECONDS and count < MOST_REQUESTS:
        for key in selector.get_map().values():
            permit, owed, due = key.data
            if owed < 10 and time.time() >= due:
                batch, name = 1 if pause else 20, gone if time.time() < began + WARM_UP else path
                key.fileobj.sendall(
                    f"GET {name} HTTP/1.1\r\nHost: e\r\nAccept: */*;lease={permit}\r\n\r\n".encode() * batch
                )
                key.data[1:], count = (owed + batch, time.time() + pause), count + batch
        for key, _ in selector.select(0.005):
            key.data[1] -= key.fileobj.recv(1 << 20).count(b"HTTP/1.1 ")
    [it.fileobj.close() for it in selector.get_map().values()]
    time.sleep(1.5)
    rows = [it for it in log() if it[0] >= began]
    share = max(sum(size for at, size, _ in rows if start <= at < start + 10) for start, *_ in rows) * 0.8 / BUDGET
    print(f"{count} requests, of which {len(rows)} got video: {share:.2f} of the budget")
    return share


threading.Thread(target=feed, daemon=True).start()
time.sleep(4)
link = box.run("ticket", "--data", "a", text=True).stdout.strip()
for n in range(PERMITS * 2):
    if (before := len(permits())) < PERMITS:
        app = box.watch(f"v{n}", link, "--peers", "none")
        wait_for(lambda: len(permits()) > before, 6)  # noqa: B023
        app.terminate(), app.wait(), time.sleep(1.2)
if len(permits()) < PERMITS:
    failed(f"only {len(permits())} permits were given")
path = max(log()[-6:], key=lambda it: it[1])[2]
control = ask(path, 0.05)
time.sleep(10)
hurried = ask(max(log_of_new_app()[-6:], key=lambda it: it[1])[2], 0)
if not 0.4 < control <= 1:
    failed(f"the control drew {control:.2f} of the budget")
verdict(
    hurried > 1, f"in ten seconds nginx sent video worth {hurried:.2f} of the budget, and {control:.2f} in the control"
)
