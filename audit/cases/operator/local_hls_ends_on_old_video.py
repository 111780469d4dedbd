"""An app is paused from the 15th second until the broadcast is over. It resumes, and opens its player on hlsUrl().
That is given the video from before the pause, as though the match ended so. P2, P9, P418.

The control resumes just as late while its broadcast goes on, and gives live video. The app is the C interface that
Kotlin and Swift call.
"""

import ctypes as c
import os
import time
from concurrent.futures import ThreadPoolExecutor

from _common import BINARY, clip, failed, origin, pictures, verdict


class Buffer(c.Structure):
    _fields_ = [("capacity", c.c_uint64), ("len", c.c_uint64), ("data", c.c_void_p)]


class Status(c.Structure):
    _fields_ = [("code", c.c_int8), ("error", Buffer)]


LIBRARY = c.CDLL(os.path.join(os.path.dirname(BINARY), "libswarmcast_ffi.so"))


def call(name, returns, *arguments):
    function, status = getattr(LIBRARY, name), Status()
    function.restype = returns
    result = function(*arguments, c.byref(status))
    return failed(f"{name} failed") if status.code else result


def buffer(data):
    made = call("ffi_swarmcast_ffi_rustbuffer_alloc", Buffer, c.c_uint64(len(data)))
    c.memmove(made.data, data, len(data))
    return made


def method(viewer, name, returns=None):
    handle = call("uniffi_swarmcast_ffi_fn_clone_viewer", c.c_uint64, c.c_uint64(viewer))
    return call(f"uniffi_swarmcast_ffi_fn_method_viewer_{name}", returns, c.c_uint64(handle))


def ages(file, port):
    """How old, when it asked, each picture was that a player got after the pause."""
    number = {it: n for n, it in enumerate(pictures(file)[0])}
    flags = ["--cap", "20Mbit", "--listen", f"11.1.0.1:{port}", "--input", file, "--rewind", "1h"]
    link, began = origin(f"origin{port}", *flags)[1], time.time()
    arguments = map(buffer, [link.encode(), bytes([1, 0, 0, 1, 0, 0]), b"\0"])
    viewer = call("uniffi_swarmcast_ffi_fn_constructor_viewer_new", c.c_uint64, *arguments)
    time.sleep(15)
    method(viewer, "pause")
    time.sleep(55)
    method(viewer, "resume")
    time.sleep(0.5)
    url = method(viewer, "hls_url", Buffer)
    asked, got = time.time(), pictures(c.string_at(url.data, url.len).decode())[0]
    return [asked - began - number[it] / 25 for it in got if it in number]


files = clip("long.mp4", seconds=90), clip("short.mp4", seconds=40)
control, trigger = ThreadPoolExecutor().map(ages, files, [7350, 7360])
if not control or max(control) > 12:
    failed("the control got old video, or none")
old = [it for it in trigger if it > 15]
shown = f"{len(old) / 25:.1f} s of video up to {max(old, default=0):.0f} s old"
verdict(old, f"{shown}; the control's oldest was {max(control):.0f} s")
