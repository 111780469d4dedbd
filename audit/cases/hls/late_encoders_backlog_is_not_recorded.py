"""The origin hangs up on an encoder that lags, and what that still held is never recorded (U8; P131).

The encoder's line carries a third of its rate from 4 to 36 s, and then recovers. It sends 40 s in all. The control
has --keep-late-encoder. Only the first 20 s are checked, which the encoder had made before it was hung up on.
"""

import queue
import socket
import threading
import time
from pathlib import Path

from _hls import BINARY, Site, clip, failed, frames_in, lacking, path, sh, spans, together, verdict

clip(40)
SLOW_BYTES_PER_SECOND = 14_000


def copy(read, write):
    try:
        while data := read():
            write(data)
        write(b"")
    except OSError:
        pass


def carry(encoder, origin):
    """The queue stands for the encoder's own buffer."""
    backlog, began = queue.Queue(), time.time()

    def send(data):
        origin.sendall(data)
        if 4 < time.time() - began < 36:
            time.sleep(len(data) / SLOW_BYTES_PER_SECOND)

    for ends in ((lambda: encoder.recv(1000), backlog.put), (lambda: origin.recv(1000), encoder.sendall)):
        threading.Thread(target=copy, args=ends, daemon=True).start()
    try:
        copy(lambda: backlog.get(timeout=10), send)
    except queue.Empty:
        pass


def trial(name, flags):
    site = Site(name, flags, pair=False, edge=False, command="serve")
    site.start("A")
    time.sleep(2)
    match, line = site.stream("add derby"), socket.create_server(("127.0.0.1", 0))
    line.settimeout(20)
    address = match["publish"]["main"].replace(f"{site.ip['A']}:1935", f"127.0.0.1:{line.getsockname()[1]}")
    site.publish({"publish": {"main": address}})
    with line.accept()[0] as encoder, socket.create_connection((site.ip["A"], 1935)) as origin:
        carry(encoder, origin)
        time.sleep(3)
    sh(f"{BINARY} export {match['recording']} --output {name}.ts")
    frames = frames_in(Path(path(f"{name}.ts")).read_bytes())
    print(f"{name}: the export has {spans(frames)}")
    return lacking(frames, 0, 20)


control, missing = together(lambda: trial("kept", "--keep-late-encoder"), lambda: trial("default", ""))
if control:
    failed("the control's recording is not whole")
verdict(missing, f"the recording lacks {missing:.1f} s of its first 20")
