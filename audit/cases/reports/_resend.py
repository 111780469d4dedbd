"""An encoder whose timestamps are changed by a rule, `swarmcast send`, and origins that are killed once."""

import subprocess as sp
import time

from _site import KEY, Show, Verdict, background, exported, pair, sandbox

FLV_HEAD, TAG_HEAD = 13, 11


def flv(box, name, file, sink, stamp):
    """Writes a clip to `sink` as FLV in real time. `stamp(ms)` gives each tag's timestamp."""
    words = f"ffmpeg -nostdin -v warning -re -i {file} -c copy -flush_packets 1 -f flv -"
    source = box.spawn(name, words.split(), stdout=sp.PIPE).stdout
    sink.write(source.read(FLV_HEAD))
    while len(head := source.read(TAG_HEAD)) == TAG_HEAD:
        rest = source.read(int.from_bytes(head[1:4], "big") + 4)
        ms = stamp(int.from_bytes(head[7:8] + head[4:7], "big")).to_bytes(4, "big")
        sink.write(head[:4] + ms[1:] + ms[:1] + head[8:] + rest)


def transport(box, name, file, sink, offset_s):
    """The same as MPEG-TS, whose timestamps begin at about `offset_s`."""
    words = (
        f"ffmpeg -nostdin -v warning -re -i {file} -c copy -output_ts_offset {offset_s} -flush_packets 1 -f mpegts -"
    )
    box.spawn(name, words.split(), stdout=sink).wait()


def restart(box, name, file, encoder, rule, at):
    """The origin is away for 2 s from second `at`. Returns what an app played, and what `export` wrote and said."""
    show = Show(box, name, "rtmp")
    viewer, to = show.watch(), f"rtmp://127.0.0.1:{show.input_port}/live/{KEY}"
    send = box.spawn(name + "-send", [box.program, "send", "--input", "-", "--to", to], stdin=sp.PIPE, bufsize=0)
    if not sandbox.wait_for(lambda: "ready" in box.said(name + "-send"), 15):
        sandbox.failed(f"send did not start: {box.said(name + '-send')}")
    show.roll()
    feeding = background(encoder, box, name + "-encoder", file, send.stdin, rule)
    show.until(at)
    box.stop(show.origin)
    time.sleep(2)
    show.start()
    feeding.join()
    send.stdin.close()
    time.sleep(3)
    played = viewer.judge()
    show.origin.terminate()
    show.origin.wait()
    found, said = exported(show, "match.ts")
    print(f"{name}: played {played}\n  exported {Verdict(found)} {said}")
    return played, Verdict(found)


def takeover(box, name, file, encoder, rule, at):
    """The standby restarts at 8 s, and the origin dies at second `at`. Returns what an app played, and nothing."""
    first, second = pair(box, name, "rtmp")
    to = [word for it in (first, second) for word in ("--to", f"rtmp://127.0.0.1:{it.input_port}/live/{KEY}")]
    viewer = first.watch()
    send = box.spawn(name + "-send", [box.program, "send", "--input", "-", *to], stdin=sp.PIPE, bufsize=0)
    if not sandbox.wait_for(lambda: box.said(name + "-send").count("ready") == 2, 15):
        sandbox.failed(f"send did not start: {box.said(name + '-send')}")
    first.roll()
    feeding = background(encoder, box, name + "-encoder", file, send.stdin, rule)
    first.until(8)
    box.stop(second.origin)
    second.start()
    first.until(at)
    box.stop(first.origin)
    feeding.join()
    time.sleep(2)
    played = viewer.judge()
    print(f"{name}: played {played}")
    return played, None
