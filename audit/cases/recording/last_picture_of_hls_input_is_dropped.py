"""The last picture of an HLS input exactly fills its packet, and the export lacks it. Control: it does not fill it."""

from pathlib import Path

from _hls_faults import Case, ending, follow
from _recording import failed, path, verdict

if follow("control", Case(ending), "--end-after", "2").pictures != list(range(900)):
    failed("the control is not whole")
data = bytearray(Path(path("both-17.ts")).read_bytes())
at = max(it for it in range(0, len(data), 188) if (data[it + 1] & 31) << 8 | data[it + 2] == 0x100)
# The padding moves from the packet's adaptation field into the picture.
if data[at + 3] & 0x20:
    payload = data[at + 5 + data[at + 4] : at + 188]
    data[at + 3] &= ~0x20
    is_filler = payload.endswith(b"\xff\x80")
    data[at + 4 : at + 188] = payload[:-1].ljust(183, b"\xff") + b"\x80" if is_filler else payload.ljust(184, b"\0")
Path(path("both-17.ts")).write_bytes(data)
pictures = follow("last", Case(ending), "--end-after", "2").pictures
verdict(pictures != list(range(900)), f"up to {len(set(range(900)) - set(pictures))} pictures are lost")
