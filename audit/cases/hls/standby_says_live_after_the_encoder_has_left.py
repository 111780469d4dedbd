"""An encoder feeds only the first server of a pair, and leaves. The standby must soon call the match `interrupted`
(P457), and `live` until then. `stalled`: the encoder had stood still for 5 s, a little earlier. Control: it had not."""

import signal
import time

from _hls import clip, failed, served, stop, together, verdict, wait_for

clip(30)


def trial(name: str) -> float:
    """Returns for how many seconds after the encoder's end the standby says `live`."""
    site, match = served(name)

    def state() -> str:
        return str(site.stream("list derby", "B")["state"])

    encoder = site.publish(match, to=("main",))
    time.sleep(5)
    if name == "stalled":
        encoder.send_signal(signal.SIGSTOP)
    time.sleep(5)
    encoder.send_signal(signal.SIGCONT)
    time.sleep(3)
    if wait_for(lambda: state() != "live", 4):
        failed(f"{name} is not live while it has an encoder")
    stop(encoder)
    left = time.time()
    wait_for(lambda: state() == "interrupted", 20)
    print(f"{name}: interrupted after {time.time() - left:.1f} s")
    return time.time() - left


control, stalled = together(lambda: trial("control"), lambda: trial("stalled"))
if control > 6:
    failed("the control stayed live")
verdict(stalled > 6, f"the standby said live for {stalled:.1f} s")
