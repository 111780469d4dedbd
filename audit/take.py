"""take.py NAME PROGRAM FOLDER SEED: runs one broadcast in this network, and saves its record."""

import pickle
import shutil
import sys
from pathlib import Path

from broadcast import Broadcast
from far import FarBroadcast
from record import record_of

BROADCASTS = {"near": Broadcast, "far": FarBroadcast}


def main(name, program, folder, seed):
    folder = Path(folder)
    folder.mkdir(parents=True)
    broadcast = BROADCASTS[name](shutil.copy(program, folder), folder, int(seed))
    broadcast.run()
    (folder / "record").write_bytes(pickle.dumps(record_of(broadcast)))


if __name__ == "__main__":
    main(*sys.argv[1:])
