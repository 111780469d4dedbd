"""With --domain and no certificate yet, the origin is to keep broadcasting to apps. One with no peers gets nothing.

It speaks only TLS to port 443, whose handshakes fail, though that port answers plain HTTP too.
Controls: an app with peers on the same origin, and the same app once the authority is up. Needs pebble.
"""

import time

from rig import Origin, Pebble, Viewer, failed, get, names, stop, verdict

names(ca="11.9.0.1", live="11.1.0.1")


def played(name):
    """The generations that an app with peers, and one without, play from a new origin in 20 s."""
    origin = Origin(name, "--domain", "live.test", *Pebble.FLAGS, "--cap", "20Mbit")
    viewers = [Viewer(f"{name}-{peers}", origin.link, "--peers", peers) for peers in ("share", "none")]
    time.sleep(20)
    counts = [len(it.plays()) for it in viewers]
    print(f"{name}: plain HTTP on port 443 answers {get('live.test:443', '/status')[0]}")
    stop(origin.process, *(it.process for it in viewers))
    return counts


with_peers, without = played("authority-down")
Pebble()
if not with_peers or not all(control := played("authority-up")):
    failed("a control played nothing")
verdict(not without, f"with no peers, an app played {without} generations with no certificate, and {control[1]} with")
