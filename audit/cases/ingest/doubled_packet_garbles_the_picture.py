"""A packet that comes twice is put into its picture twice, and the garbled video is signed and exported (P70, P280).

MPEG-TS allows a packet to be sent twice (H.222.0, 2.4.3.3), and a network may double a datagram. Nothing is lost on
the way. One run doubles a packet of every other keyframe, and one a datagram. The control doubles nothing.
"""

from _camera import AAC, H264, Show, Verdict, begin, checksums, clip, exported, sandbox, together
from _packets import PROMPT, VIDEO, pid, send, timetable

box = begin()
match = clip(box, "match.ts", 16, f"{H264} {AAC} {PROMPT}")
true = checksums(match)


def run(name, count):
    table = timetable(match)
    for start in reversed([n for n, (_, it) in enumerate(table) if pid(it) == VIDEO and it[1] & 64][50::100]):
        table[start + 7 : start + 7] = table[start + 7 : start + 7 + count]
    show = Show(box, name, "udp")
    viewer = show.watch()
    show.roll()
    send(show, table)
    warnings, played = show.warnings(), viewer.judge(true)
    saved = Verdict(exported(show, "all.mp4")[0][:350], true)
    print(f"{name}:\n  played {played}\n  exported {saved}\n  warnings {warnings}, {show.metrics('damage')}")
    return played.spoilt + saved.spoilt + len(set(range(50, 300)) - set(played.numbers))


control, *triggers = together((run, "plain", 0), (run, "packet", 1), (run, "datagram", 7))
if control:
    sandbox.failed("the control is not sound")
sandbox.verdict(any(triggers), f"spoilt or missing pictures, played and exported: {triggers}")
