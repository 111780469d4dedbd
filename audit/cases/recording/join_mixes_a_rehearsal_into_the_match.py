"""A file is sent by `ffmpeg -c copy`, as in the guide: first as a rehearsal to one origin, and later to that origin and
its standby. The origin is down for 10 s of the second time. The joined export should be the rehearsal and then the
whole broadcast (P132). Control: the rehearsal was another film."""

import time

from _recording import BOX, KEY, Clock, Film, Origin, export, failed, footage, pair, runs, verdict

RETRY = "attempt_recovery=1:recover_any_error=1:recovery_wait_time=1:drop_pkts_on_overflow=1:restart_with_keyframe=1"
film, ports = Film(footage("fault.flv", 40)), {"control": (1935, 1936), "fault": (1945, 1946)}
footage("control.flv", 40, seed=2)


def flags(port):
    return ("--input", f"rtmp://127.0.0.1:{port}", "--input-key", KEY)


lone = [Origin(f"{tag}-a", *flags(own[0])) for tag, own in ports.items()]
encoders = [
    BOX.spawn(
        tag, f"ffmpeg -v warning -re -i {tag}.flv -t 30 -c copy -f flv rtmp://127.0.0.1:{own[0]}/live/{KEY}".split()
    )
    for tag, own in ports.items()
]
[it.wait(50) for it in encoders], time.sleep(1), [it.stop() for it in lone]
pairs, clock, encoders = {tag: pair(tag, [flags(it) for it in own]) for tag, own in ports.items()}, Clock(), []
for tag, own in ports.items():
    urls = "|".join(f"[f=flv:rw_timeout=3000000]rtmp://127.0.0.1:{it}/live/{KEY}" for it in own)
    encoders.append(
        BOX.spawn(
            tag,
            [
                *f"ffmpeg -v warning -re -i fault.flv -map 0 -c copy -f tee -use_fifo 1 -fifo_options {RETRY}".split(),
                urls,
            ],
        )
    )
    clock.at(11, pairs[tag][0].kill), clock.at(21, pairs[tag][0].start)
[it.wait(60) for it in encoders], time.sleep(1)
is_whole = {}
for tag, (a, b) in pairs.items():
    a.stop(), b.stop(), export(tag + "-b.ts", b.name)
    print(f"{tag}: the standby alone has {runs(film.pictures(tag + '-b.ts'))}")
    for nth, folders in enumerate(((a.name, b.name), (b.name, a.name))):
        status, notes = export(f"{tag}{nth}.ts", *folders)
        got = film.pictures(f"{tag}{nth}.ts")
        is_whole[tag] = is_whole.get(tag, True) and got[-1000:] == list(range(1000))
        print(f"  export {' '.join(folders)}: status {status}, pictures {runs(got)}, and it said {notes!r}")
if not is_whole["control"]:
    failed("the control is not whole")
verdict(
    not is_whole["fault"],
    "the broadcast " + ("is whole" if is_whole["fault"] else "is broken up, though the standby has all of it"),
)
