"""The origin follows a playlist "as a player would". So it must return a cookie that the master playlist sets.

The CDN refuses all else without that cookie. Control: it asks for none.
"""

from _feeds import begin, sandbox, together
from _upstream import follow, serve

box = begin()


def answer(folder, name, headers, body):
    if name == "master.m3u8":
        return 200, {"Set-Cookie": "session=granted; Path=/"}, body
    is_refused = folder == "guarded" and "session=granted" not in headers.get("Cookie", "")
    return (403, {}, b"") if is_refused else (200, {}, body)


url = serve(box, answer)
control, trigger = together(*[lambda it=it: follow(box, it, url(it)) for it in ("open", "guarded")])
print(f"generations and troubles with no cookie needed: {control}; with one: {trigger}")
if control[0] < 20:
    sandbox.failed("the control had no video")
sandbox.verdict(trigger[0] < 20, "whether an HLS input's cookies are dropped")
