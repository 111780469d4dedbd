"""P251, P267: after the end, the HLS address plays the replay.

An encoder with no sound sends 4 s by SRT, and then another sends 10 s with sound in MP3. In the control that is AAC.
"""

from _feeds import Origin, begin, clip, in_chromium, sandbox, together

box = begin()
silent = clip(box, "silent.ts", 4, "", ())


def play(name, codec):
    origin = Origin(box, name, "srt", end_after=8)
    for feed in (silent, clip(box, f"{name}.ts", 10, f"-c:a {codec} -ac 2")):
        origin.encoder(feed).wait(120)
    origin.master(is_ended=True)
    [it] = in_chromium(box, 40, f"hls.js={origin.hls}")
    print(f"{name}: hls.js reached {it['time']:.1f} s, with {it['soundBytes']} bytes of sound {it['errors']}")
    return it["time"] > 12 and it["soundBytes"] > 50_000


control, trigger = together(lambda: play("aac", "aac"), lambda: play("mp3", "libmp3lame"))
if not control:
    sandbox.failed("the control did not play")
sandbox.verdict(not trigger, "whether a replay whose MP3 began late fails to play")
