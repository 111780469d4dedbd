"""Our nginx file has no `server_name`, so Debian's default site takes every request to an http:// edge on port 80.

The file is copied to /etc/nginx/conf.d/, as the manual says. An HLS player must be let in. It is in the control, where
the default site has been removed. It needs Debian's or Ubuntu's nginx.
"""

from _edge import name_hosts, nginx, status
from _site import KEY, begin, clip, sandbox

box = begin()
name_hosts(box, "127.0.0.9 edge.test")
match = clip(box, "match.mkv", 60)
flags = (
    "--cap 30Mbit --listen 127.0.0.1:7350 --input rtmp://127.0.0.1:1935 --hls --edge http://edge.test --edge-budget"
    " 50Mbit"
)
box.origin("match", *flags.split(), env={"SWARMCAST_INPUT_KEY": KEY})
box.spawn(
    "encoder", f"ffmpeg -nostdin -v warning -re -i {match} -c copy -f flv rtmp://127.0.0.1:1935/live/{KEY}".split()
)


def run(has_default_site):
    process, url = nginx(box, "match", has_default_site), "http://edge.test/hls/master.m3u8"
    sandbox.wait_for(lambda: status(url) == 200, 15)
    answer = status(url)
    box.stop(process)
    return answer


if (control := run(False)) != 200:
    sandbox.failed(f"the control answers {control}")
sandbox.verdict((trial := run(True)) != 200, f"beside the default site the edge answers {trial}")
