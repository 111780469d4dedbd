"""When an origin restarts, nginx writes the edge's key into its error log. With that key alone, anyone gets any paid
match's HLS straight from the origin's public port. The key follows from the server's secret, so it cannot be changed.

The control reads the log before the restart. It breaks P73 (keys are not printed by accident) and P246.
"""

import re
import time

from _kit import (
    BOX,
    ORIGIN,
    WITH_EDGE,
    Player,
    api,
    clip,
    colour_of,
    encoder,
    failed,
    nginx,
    said,
    serve,
    stop,
    until,
    verdict,
)

server = serve("server", WITH_EDGE)
friendly, final = api("PUT", "streams/friendly", {}), api("PUT", "streams/final", {"tickets": True})
clip("red")
feed, television = encoder("blue", friendly["publish"]["main"]), Player("11.5.0.1")
nginx("server/edge-nginx.conf")
if not until(lambda: television.sees("friendly") == "blue", 30):
    failed(f"the free match does not play: {television.answer}")
key = BOX.read("server/edge-key").strip()
if key in said("nginx"):
    failed("the log has the key with no restart")
stop(server, feed)
time.sleep(2.5)
television.step()
serve("server", WITH_EDGE)
encoder("red", final["publish"]["main"])
ticket = api("POST", "tickets", {"stream": "final"})["ticket"]
if not until(lambda: Player("11.6.0.1", ORIGIN).sees("final", ticket) == "red", 30):
    failed("a buyer cannot watch")
seen = []
for word in set(re.findall(r"\b[0-9a-f]{32}\b", said("nginx"))):
    reader = Player("11.7.0.1", ORIGIN, {"Swarmcast-Edge-Key": word})
    reader.playlist = f"/final/hls/{word}/m0-2.m3u8"
    seen += map(colour_of, reader.step())
print("control: before the restart, no line of the error log has the key")
verdict(
    seen,
    f"after it, {said('nginx').count(key)} do, and their reader got {seen.count('red')} segments of the paid match",
)
