"""An app sets maxBitrateKbps to 300. Its player keeps to the middle variant of the local HLS, as one does that has a
limit of its own. The library then fetches that rendition, of about 650 kbit/s, for good. P303.

The controls are the same app with a player that takes the top variant, and `watch --quality max:300kbit` with the
first player. The app is the C interface that Kotlin and Swift call.
"""

import ctypes as c
import os
import struct
import time

from _common import BINARY, BOX, clip, failed, origin, sh, spawn, verdict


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


def app(link):
    """Viewer(link, ViewerOptions(metered = true, maxBitrateKbps = 300)).hlsUrl()"""
    options = struct.pack(">5BIB", 1, 0, 0, 1, 1, 300, 0)
    arguments = map(buffer, [link.encode(), options, b"\0"])
    viewer = call("uniffi_swarmcast_ffi_fn_constructor_viewer_new", c.c_uint64, *arguments)
    url = call("uniffi_swarmcast_ffi_fn_method_viewer_hls_url", Buffer,
               c.c_uint64(call("uniffi_swarmcast_ffi_fn_clone_viewer", c.c_uint64, c.c_uint64(viewer))))
    return c.string_at(url.data, url.len).decode()


LADDER = [("320x180", 1200), ("256x144", 550), ("192x108", 150)]
inputs = [it for size, kbit in LADDER for it in ["--input", clip(f"{kbit}.mp4", 70, size, kbit)]]
_, link, _ = origin("a", "--cap", "30Mbit", "--listen", "11.1.0.1:7350", *inputs)
BOX.watch("watch", link, "--quality", "max:300kbit", "--http", "127.0.0.1:7380")
trials = {"app": (app(link), 1_100_000), "app, top variant": (app(link), "max")}
trials["watch"] = ("http://127.0.0.1:7380/stream.m3u8", 1_100_000)
time.sleep(10)
for url, limit in trials.values():
    spawn("mpv", ["mpv", "--vo=null", "--ao=null", f"--hls-bitrate={limit}", url])
time.sleep(35)
PROBE = "timeout 10 ffprobe -v error -analyzeduration 500k -select_streams v -show_entries stream=height -of csv=p=0"
heights = {name: int(sh(f"{PROBE} {url.replace('m3u8', 'ts')}").split()[0]) for name, (url, _) in trials.items()}
print(f"the height of the picture, where only 108 is under the ceiling: {heights}")
height = heights.pop("app")
if set(heights.values()) != {108}:
    failed("a control was above its ceiling")
verdict(height != 108, f"the app played {height} lines")
