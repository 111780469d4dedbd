"""An intermediate certificate that follows a byte-order mark, a space or no newline is dropped without a word.

That is what `cat site.crt bundle.crt` gives if the first lacks its last newline, or the second was saved by Notepad.
Put in on air, it replaces a good chain, and clients that do not fetch intermediates can no longer connect.
Each must work, or be refused with the old chain kept. The control is a clean file.
"""

import time
from pathlib import Path

from rig import Origin, failed, is_trusted, names, path, said, sh, stop, verdict, wait_for

names(live="11.1.0.1")
NEW = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
sh(f"{NEW} -subj /CN=root -keyout root.key -out trusted.crt")
sh(f"{NEW} -subj /CN=middle -CA trusted.crt -CAkey root.key -keyout middle.key -out middle.crt")
sh(f"{NEW} -subj /CN=live.test -addext subjectAltName=DNS:live.test -addext basicConstraints=CA:FALSE"
   " -CA middle.crt -CAkey middle.key -keyout site.key -out site.crt")
site, middle = (Path(path(it + ".crt")).read_bytes() for it in ("site", "middle"))
joints, broken = {"clean": b"\n\n", "no-newline": b"", "mark": b"\n\xef\xbb\xbf", "space": b"\n "}, []
for port, (name, joint) in enumerate(joints.items(), 4430):
    chain = Path(path(name + ".pem"))
    chain.write_bytes(site + middle)
    flags = f"--cap 10Mbit --listen 11.1.0.1:{port} --advertise live.test:{port} --tls-cert {chain} --tls-key site.key"
    origin = Origin(name, *flags.split(), "--dashboard", f"127.0.0.1:{port}")
    if not wait_for(lambda port=port: is_trusted("live.test", port), 10):
        failed("the first chain is not trusted")
    chain.write_bytes(site.rstrip() + joint + middle)
    wait_for(lambda name=name: "certificate" in said(name), 15)
    time.sleep(1)
    broken += [] if is_trusted("live.test", port) else [name]
    print(name, [it for it in said(name).splitlines() if "certificate" in it])
    stop(origin.process)
if "clean" in broken:
    failed("a clean chain is not trusted")
verdict(broken, f"handshakes fail after these joints: {broken}")
