"""A main encoder feeds both origins. Its connection to the first breaks for 6 s, so that one shows its backup encoder
for a while. The standby's folder has every picture of the main encoder, so the joined export should have no gap or
repeat (P132). Control: the same break with no backup encoder."""

import signal
import socket
import time

from _recording import BOX, KEY, Clock, Film, export, failed, ffmpeg, footage, pair, repeats, runs, verdict

RETRY = "attempt_recovery=1:recover_any_error=1:recovery_wait_time=1:drop_pkts_on_overflow=1:restart_with_keyframe=1"
footage("main.ts", 50), footage("backup.ts", 50, kbit=300), ffmpeg("-i main.ts -c copy main.flv")
film, main, ports = (
    Film("main.ts", "backup.ts"),
    Film("main.ts"),
    {"control": (1935, 1936, 1937), "fault": (1945, 1946, 1947)},
)
pairs = {
    tag: pair(tag, [("--input", f"rtmp://127.0.0.1:{it}", "--input-key", KEY) for it in own[:2]])
    for tag, own in ports.items()
}
clock, encoders = Clock(), []


def carry(source, target):
    try:
        while (data := source.recv(65536)) and not 12.3 < time.time() - clock.began < 18:
            target.sendall(data)
    except OSError:
        pass
    for it in (source, target):
        try:
            it.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass
    source.close()


def line(port, to):
    """The main encoder's way to the first origin."""
    listener = socket.create_server(("127.0.0.1", port))
    for _ in range(50):
        ends = listener.accept()[0], socket.create_connection(("127.0.0.1", to))
        clock.at(0, lambda ends=ends: carry(*ends)), clock.at(0, lambda ends=ends: carry(*ends[::-1]))


for tag, (first, second, proxy) in ports.items():
    clock.at(0, lambda proxy=proxy, first=first: line(proxy, first))
    urls = "|".join(f"[f=flv:rw_timeout=3000000]rtmp://127.0.0.1:{it}/live/{KEY}" for it in (proxy, second))
    encoders.append(
        BOX.spawn(
            tag,
            [
                *f"ffmpeg -v warning -re -i main.flv -map 0 -c copy -f tee -use_fifo 1 -fifo_options {RETRY}".split(),
                urls,
            ],
        )
    )
clock.until(1)
BOX.spawn(
    "backup", f"ffmpeg -v warning -re -i backup.ts -c copy -f flv rtmp://127.0.0.1:1945/live/{KEY}-backup".split()
)
clock.until(48), BOX.stop(*encoders)
[it.signal(signal.SIGTERM) for both in pairs.values() for it in both], time.sleep(1)
wrong = {}
for tag, (a, b) in pairs.items():
    export(tag + "-b.mp4", b.name)
    status, notes = export(tag + ".ts", a.name, b.name)
    alone, got = film.pictures(tag + "-b.mp4"), film.pictures(tag + ".ts")
    wrong[tag] = repeats(got) + len(set(range(1100)) - set(got))
    print(
        f"{tag}: the standby alone has {runs(alone)}. Joined: {runs(got)}, of which the main encoder's are"
        f" {runs(main.pictures(tag + '.ts'))}\n  it said {notes!r}"
    )
    print(f"  as an MP4 it said {export(tag + '.mp4', a.name, b.name)[1]!r}")
    if alone[:1100] != list(range(1100)):
        failed("the standby's folder is not whole")
if wrong["control"]:
    failed("the control went wrong")
verdict(wrong["fault"], f"{wrong['fault']} pictures are missing or repeated in the joined export")
