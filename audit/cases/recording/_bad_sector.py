"""Gives a file a sector that cannot be read: a FUSE mount over it, which passes on every other read, and all writes.

Run as a program, it is that mount's server.
"""

import errno
import os
import struct
import subprocess as sp
import sys

SECTOR = 4096
GETATTR, SETATTR, OPEN, READ, WRITE, RELEASE, FSYNC, FLUSH, INIT = 3, 4, 14, 15, 16, 18, 20, 25, 26
UNANSWERED = (2, 36, 42)


class BadSector:
    """A read of the `file` that touches the sector at `offset` fails with EIO, until it is mended."""

    def __init__(self, box, file, offset):
        self.flag = box.path(f"bad-{len(box.processes)}")
        open(self.flag, "x").close()
        server = box.spawn("sectors", [sys.executable, "-B", __file__, file, offset, self.flag], stdout=sp.PIPE)
        assert server.stdout.readline(), box.said("sectors")

    def mend(self):
        os.remove(self.flag)


def answer(file, is_bad, operation, body):
    if operation == INIT:
        return struct.pack("<IIIIHHI40x", 7, 31, 0, 32, 16, 12, 1 << 17)
    if operation == SETATTR and struct.unpack_from("<I", body)[0] & 8:
        os.ftruncate(file, struct.unpack_from("<Q", body, 16)[0])
    if operation in (GETATTR, SETATTR):
        it = os.fstat(file)
        times = (int(it.st_atime), int(it.st_mtime), int(it.st_ctime))
        return struct.pack("<16x6Q12x3I16x", 1, it.st_size, it.st_blocks, *times, it.st_mode, 1, it.st_uid)
    if operation == OPEN:
        return struct.pack("<QII", 0, 1, 0)
    if operation in (READ, WRITE):
        _, offset, size = struct.unpack_from("<QQI", body)
        if operation == WRITE:
            return struct.pack("<II", os.pwrite(file, body[40 : 40 + size], offset), 0)
        return -errno.EIO if is_bad(offset, size) else os.pread(file, size, offset)
    return b"" if operation in (RELEASE, FSYNC, FLUSH) else -errno.ENOSYS


def serve(name, bad, flag):
    file, device = os.open(name, os.O_RDWR), os.open("/dev/fuse", os.O_RDWR)
    options = f"fd={device},rootmode=100600,user_id=0,group_id=0"
    sp.run(["mount", "-i", "-t", "fuse", "-o", options, "sector", name], pass_fds=[device], check=True)
    print("mounted", flush=True)

    def is_bad(offset, size):
        return offset < bad + SECTOR and bad < offset + size and os.path.exists(flag)

    while True:
        request = os.read(device, 1 << 21)
        _, operation, number = struct.unpack_from("<IIQ", request)
        if operation not in UNANSWERED:
            reply = answer(file, is_bad, operation, request[40:])
            status, reply = (reply, b"") if isinstance(reply, int) else (0, reply)
            os.write(device, struct.pack("<IiQ", 16 + len(reply), status, number) + reply)


if __name__ == "__main__":
    serve(sys.argv[1], int(sys.argv[2]) // SECTOR * SECTOR, sys.argv[3])
