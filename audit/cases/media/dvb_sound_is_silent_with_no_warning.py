"""A feed's only sound is AC-3 or E-AC-3 as DVB lists them, or SMPTE 302M. Chromium plays it in silence, and the origin
does not warn. Each codec must be either heard or warned of, and never both. The control has AAC.

    python3 dvb_sound_is_silent_with_no_warning.py target/release/swarmcast
"""

from browser_rig import HOST, add_interface
from feed_rig import SWEEP, Tab, background, numbered
from media_rig import X264, Show, ffmpeg, seal, timed_packets, together, verdict

seal()
add_interface()
ffmpeg(f"{numbered()} {SWEEP} -t 60 {X264} -preset ultrafast -c:a pcm_s16le base.mkv")


def trial(name, codec):
    ffmpeg(f"-i base.mkv -c:v copy -c:a {codec} {name}.ts")

    def run():
        show = Show(name, "udp", host=HOST, watch=None)
        background(show.send_udp, timed_packets(f"{name}.ts"))
        last = Tab(show).close(after_frames=300)[-200:]
        heard, warnings = sum(it[1] > 0 for it in last) / max(1, len(last)), show.warnings()
        show.stop()
        print(f"{name}: {heard:.0%} of Chromium's last {len(last)} pictures had sound; warnings {warnings}")
        return heard > 0.8, bool({"unplayable_codec", "no_sound"} & set(warnings))

    return run


r, DVB = {}, "-mpegts_flags system_b"
for codecs in (
    dict(control="aac -aac_coder fast", ac3=f"ac3 {DVB}", eac3=f"eac3 {DVB}", s302m="s302m -strict -2"),
    dict(mp2="mp2", opus="libopus", latm="aac -aac_coder fast -mpegts_flags latm"),
):
    r |= together(**{name: trial(name, codec) for name, codec in codecs.items()})
verdict(r["control"] == (True, False), any(is_heard == is_warned for is_heard, is_warned in r.values()))
