"""streams.json is copied once, as the manual says. A paid cup is then played, and removed with its recording kept. The
file is damaged, the server says to restore it, and that is done. A new, free cup is added for a trial, and deleted.

"A later stream of the same name has other keys, and another folder." Control: the same restart, with no damage.
"""

import json
import time
from pathlib import Path

from _serve import Server, encode, failed, get, key_of, path, pictures_in, said, verdict


def trial(tag, nth, is_restored):
    server = Server(tag, nth, "--rewind", "3h").start().ready()
    server.add("derby")
    file = Path(path(f"{tag}/streams.json"))
    copy = file.read_bytes()
    old = server.add("cup", tickets=True)
    encode(tag + "-encoder", old, seconds=6).wait(30)
    server.stream("end", "cup")
    time.sleep(3)
    print(f"{tag}: {server.stream('remove', 'cup').stdout.strip()}")
    before = pictures_in(old["recording"])
    server.terminate()
    if is_restored:
        file.write_bytes(file.read_bytes()[:-9])
        server.start().process.wait(10)
        print(f"{tag}: {said(tag).splitlines()[-1]}")
        file.write_bytes(copy)
    status, new = server.start().ready().call("PUT", "streams/cup", {})
    is_same, free_bytes = status < 300 and key_of(new) == key_of(old), 0
    for _ in range(10):
        time.sleep(0.3)
        code, lease = get(server.address, "/cup/rewind/lease?at=0&rendition=0")
        if code == 200:
            replies = [get(server.address, "/cup" + it) for it, _ in json.loads(lease)["objects"]]
            free_bytes = sum(len(body) for code, body in replies if code == 200)
            break
    if status < 300:
        print(f"{tag}: the new cup got {status}, is {new['state']}, and is in {new['recording']}")
        server.stream("remove", "cup", "--delete-recording")
    time.sleep(3)
    after = pictures_in(old["recording"])
    server.kill()
    return before, after, is_same, free_bytes


results = {"control": trial("control", 1, False), "restored": trial("restored", 2, True)}
for tag, (before, after, is_same, free_bytes) in results.items():
    print(
        f"{tag}: the kept recording had {before} pictures, and now has {after}. The new cup had"
        f" {'the same' if is_same else 'other'} keys,"
        f" and gave {free_bytes} bytes of the paid one with no ticket"
    )
is_wrong = {
    tag: after != before or is_same or free_bytes > 0 for tag, (before, after, is_same, free_bytes) in results.items()
}
if is_wrong["control"] or any(it[0] < 100 for it in results.values()):
    failed("the control went wrong")
verdict(
    is_wrong["restored"],
    "a new match took an older one's keys and folder" if is_wrong["restored"] else "the kept recording stays",
)
