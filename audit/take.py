"""take.py NAME FOLDER SEED PROGRAM OTHER PAGE: runs one broadcast in this network, and saves its record."""

import pickle
import shutil
import sys
from pathlib import Path
from types import SimpleNamespace

import match.record
import record
from broadcast import Broadcast
from far import FarBroadcast
from match.internet import Ailing, Browsers
from match.plans import Ladder, Standby

PLAIN = {"near": Broadcast, "far": FarBroadcast}
MATCHES = {"standby": Standby, "ladder": Ladder, "browsers": Browsers, "ailing": Ailing}


def main(name, folder, seed, program, other, page):
    folder = Path(folder)
    folder.mkdir(parents=True)
    shutil.copy(f"{program}-lab", folder)
    program = shutil.copy(program, folder)
    if name in PLAIN:
        broadcast, record_of = PLAIN[name](program, folder, int(seed)), record.record_of
    else:
        programs = SimpleNamespace(ours=program, other=shutil.copy(other, folder / "other"), page=page)
        broadcast, record_of = MATCHES[name](programs, folder, int(seed)), match.record.record_of
    broadcast.run()
    (folder / "record").write_bytes(pickle.dumps(record_of(broadcast)))


if __name__ == "__main__":
    main(*sys.argv[1:])
