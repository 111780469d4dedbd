"""The origin is healthy, and the link from a 2 Mbit/s RTMP encoder is too thin, or nearly stalls for 14 s.
No viewer should play video that was made over 8 s ago, or report much less than its true delay. The origin should show
the lag and warn of it, and `check` should fail. An encoder that catches up should be recorded whole and played again.
One that cannot should be hung up on only if the origin has --drop-late-encoder. The control has a 4 Mbit/s link.

    python3 slow_encoder_link_plays_old_video.py target/release/swarmcast
"""

import json
import os
import struct
import subprocess as sp
import sys
import threading
import time
import urllib.request

from media_rig import KEY, X264, Show, far_host, ffmpeg, path, picture, seal, start, times, together, tone, verdict

SECONDS = 60
seal()
ffmpeg(
    f"{picture('640x360')} {tone()} -t {SECONDS + 20} -vf noise=alls=12:allf=t {X264} "
    "-b:v 1900k -maxrate 1900k -bufsize 1900k -bf 0 -c:a aac clip.flv"
)


def read_chunks(pipe, shown):
    """Notes when each chunk is played, and its timestamp, which is still the encoder's."""
    with open(pipe, "rb") as f:
        while len(head := f.read(8)) == 8:
            body = f.read(struct.unpack(">I", head[:4])[0] - 8)
            if head[4:] == b"moof":
                shown.append((time.time(), struct.unpack_from(">Q", body, body.index(b"tfdt") + 8)[0] / 90000))


def lag_is_told(s, until):
    """Whether /status comes to show a lag of over 8 s, and the dashboard and `check` then say so too."""
    while time.time() < until:
        status = json.load(urllib.request.urlopen(f"http://127.0.0.1:{s.port}/status", timeout=5))
        if (status.get("input_lag_seconds") or 0) > 8:
            check = sp.run([sys.argv[1], "check", s.link, "--json"], capture_output=True, text=True, timeout=40)
            state = next(it for it in json.loads(check.stdout)["checks"] if it["check"] == "state")
            return state["outcome"] == "failed" and "late" in state["detail"] and "input_lag" in s.warnings()
        time.sleep(0.5)
    return False


def show(title, n, kbit, stall_s=0, options=(), lags=True, is_hung_up_on=False, plays_again=True):
    def run():
        name, there, shown = f"show{n}", far_host(n, kbit), []
        os.mkfifo(pipe := path(f"{name}.mp4"))
        source = [f"rtmp://10.9.{n}.1:1935", "--input-key", KEY, "--trust-input-network"]
        s = Show(name, *source, *options, watch=("--output", pipe), output=False)
        threading.Thread(target=read_chunks, args=(pipe, shown), daemon=True).start()
        url = f"rtmp://10.9.{n}.1:1935/live/{KEY}"
        encoder = start(there + f"ffmpeg -v quiet -re -i {path('clip.flv')} -c copy -f flv {url}".split())
        end = time.time() + SECONDS
        for at, rate in [(8, 100), (8 + stall_s, kbit)] if stall_s else []:
            shape = f"tc qdisc change dev e{n} root tbf rate {rate}kbit burst 4k latency 100ms"
            threading.Timer(at, sp.run, [there + shape.split()]).start()
        is_told = lag_is_told(s, end)
        time.sleep(max(0, end - time.time()))
        has_left = encoder.poll() is not None
        recorded = times(s.stop().export(), "v:0")

        # The quickest play is taken to be new, which can only make the ages too small.
        least = min(now - made for now, made in shown)
        oldest = max(now - made - least for now, made in shown)
        reported = max(it["delay_ms"] / 1000 for it in s.events() if it["event"] == "played")
        missing = round((recorded[-1] - recorded[0]) * 25) + 1 - len(recorded)
        faults = {
            "old video was played": oldest > 8,
            "the viewer reported too little delay": reported < oldest - 1,
            "the lag was not told rightly": is_told != lags,
            "the recording has a gap": missing > 0 or (plays_again and len(recorded) < 25 * (SECONDS - 8)),
            "the encoder was wrongly kept or dropped": has_left != is_hung_up_on,
            "nothing was playing at the end": plays_again and shown[-1][0] < end - 2,
        }
        faults = [what for what, is_so in faults.items() if is_so]
        print(
            f"{title}: the oldest of {len(shown)} chunks was {oldest:.1f} s old, and the viewer reported up to "
            f"{reported:.1f} s; {len(recorded)} pictures were recorded; stills {s.stills(SECONDS)}; faults {faults}"
        )
        return faults

    return run


r = together(
    control=show("control, 4 Mbit/s", 1, 4000, lags=False),
    stalled=show("3.5 Mbit/s, and 0.1 for 14 s", 2, 3500, 14),
    slowly=show("2.5 Mbit/s, and 0.1 for 12 s", 3, 2500, 12, plays_again=False),
    thin=show("1.6 Mbit/s", 6, 1600, plays_again=False),
    dropped=show("1.6, to be dropped", 4, 1600, options=["--drop-late-encoder"], is_hung_up_on=True, plays_again=False),
    kept=show("1.6 Mbit/s, with --keep-late-encoder", 5, 1600, options=["--keep-late-encoder"], plays_again=False),
)
verdict(not r["control"], any(r.values()))
