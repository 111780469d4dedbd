"""The saved input has lost its second half, and one bit of input.ends is flipped. `verify` checks every record's
checksum, and should exit with 1 for damage or an end that was cut off (P434). Control: the same cut, with input.ends
intact."""

import os

from _recording import Clock, Origin, failed, files, footage, frames_of, path, verdict, verify

origin = Origin("match")
Clock().feed(origin, frames_of(footage("in.ts", 8))).join(), origin.end()
last = files("match", "input")[-1]
os.truncate(last, os.path.getsize(last) // 2)
control = verify("match")
note = bytearray(open(path("match/input.ends"), "rb").read())
note[25] ^= 1
open(path("match/input.ends"), "wb").write(note)
fault = verify("match")
print(f"control: {control}\nfault: {fault}")
if control[0] != 1:
    failed("the control passed")
verdict(fault[0] == 0, f"verify exits with {fault[0]}")
