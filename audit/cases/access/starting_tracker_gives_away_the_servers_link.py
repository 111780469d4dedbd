"""For a moment as it starts, a tracker of a whole server serves a page that holds the server's own link. A stranger who
keeps asking gets it, and can from then on list every running stream, unlisted ones too. That link cannot be changed.

--page stands for the page that a released program has built in. The control asks half a second after each start.
It breaks P73, and docs/broadcaster/matches.md: "Keep both links to yourself".
"""

import gzip
import os
import re
import struct
import time

from _kit import BINARY, BOX, ORIGIN, api, ask, failed, said, serve, sh, spawn, stop, verdict
from sealed_ticket import chacha_poly1305, derive_key, hash_chunk

TRACKER, STARTS, KEYED = "11.1.1.1:7350", 60, 16
serve("server")
BOX.watch("viewer", api("PUT", "streams/board-only", {"public": False})["link"], output="/dev/null")
sh(f"{BINARY} tracker-key --data server > tracker-key")


def key_in_page():
    for _ in range(20000):
        status, _, body = ask(TRACKER, "/", "11.9.0.1", timeout=1)
        if status:
            found = status == 200 and re.search(rb'link="swarmcast://(\w{64})', gzip.decompress(body))
            return found and found[1].decode()
    failed("the tracker did not start: " + said("tracker"))


early, late = [], []
for _ in range(STARTS):
    flags = ["--key", "tracker-key", "--listen", TRACKER, "--page", os.path.abspath("web/dist")]
    tracker = spawn("tracker", [BINARY, "tracker", "server/link", *flags])
    early.append(key_in_page())
    time.sleep(0.5)
    late.append(key_in_page())
    stop(tracker)
secret, names = BOX.read("server/link")[12:76], []
if secret in late:
    failed("the link is served all the time")
if secret in early:
    key = bytes.fromhex(secret)
    caller = {"Authorization": "Directory " + derive_key(b"swarmcast directory caller", key).hex()}
    sealed = ask(ORIGIN, "/api/directory", "11.9.0.1", "POST", caller, "x")[2]
    seal = struct.unpack("<8I", derive_key(b"swarmcast directory seal", key))
    opened = chacha_poly1305(struct.pack("<8I", *hash_chunk(seal, sealed[:32], KEYED)), bytes(12), sealed[32:-16])
    names = re.findall(r"name=([\w-]+)", opened[:-16].decode())
print(f"control: half a second after each of {STARTS} starts, no page had the link")
verdict(secret in early, f"the first answer had it at {early.count(secret)} of {STARTS} starts, and it listed {names}")
