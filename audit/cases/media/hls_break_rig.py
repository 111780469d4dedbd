"""A blue match in live HLS, with a red break from another host, as Chromium shows it with hls.js and the loader.

Needs chromium, web/dist and web/node_modules.
"""

import os
import re
import subprocess as sp
import time
from pathlib import Path

from hls_rig import playlist, serve
from media_rig import X264, Show, ffmpeg, path, seal, start, tone

SEGMENTS, BREAK = 45, range(18, 26)
# A real swarm is about 3 s behind the CDN, and this one has a single hop. So the origin's playlist is this much later.
SWARM_DELAY_S = 1.5
# This CDN has no ranges, so only whole segments count. At hls.js's usual 6 s, whether those are in time depends on
# when each side polls.
PAGE = """<!doctype html><video muted autoplay></video>
<script src="/hls.min.js"></script><script src="/swarmcast-hls.js"></script><script>
const video = document.querySelector("video"), hls = new Hls({ liveSyncDuration: 8 });
hls.attachMedia(video); hls.loadSource("/live/v.m3u8?viewer");
const swarm = SwarmcastHls.attachSwarm(hls, { link: "LINK" });
const screen = new OffscreenCanvas(1, 1).getContext("2d", { willReadFrequently: true });
setInterval(() => {
  if (video.readyState < 2) return;
  screen.drawImage(video, 0, 0, 1, 1);
  const [red, , blue] = screen.getImageData(0, 0, 1, 1).data;
  fetch(`/look?${red > blue ? "red" : "blue"},${swarm.stats.fromSwarm},${swarm.state}`);
}, 500);
</script>"""


def prepare():
    seal()
    hosts = "ip addr add 10.9.0.1/24 dev d0; ip addr add 10.9.0.2/24 dev d0"
    routes = "ip link set d0 up; ip link set d1 up; ip route add default dev d0"
    sp.run(f"ip link add d0 type veth peer name d1; {hosts}; {routes}", shell=True, check=True)
    for colour in ("blue", "red"):
        ffmpeg(
            f"-f lavfi -i color={colour}:size=320x180:rate=25 {tone()} -t {2 * SEGMENTS} -vf noise=alls=12:allf=t "
            f"{X264} -g 50 -c:a aac -f hls -hls_time 2 -hls_list_size 0 "
            f"-hls_segment_filename {colour}%d.ts {colour}.m3u8"
        )


def watch(name, break_path, is_the_viewers):
    """The break is in the viewer's playlist or else in the origin's, and `break_path(n)` stands in segment n's place.

    Returns for how many seconds the viewer saw it, and how many bytes came from the swarm.
    """
    began, looks, page = time.time(), [], []

    def segment(colour, url):
        return Path(path(colour + re.search(r"\d+\.ts", url)[0])).read_bytes()

    ads = serve(lambda url, _: (200, {"Access-Control-Allow-Origin": "*"}, segment("red", url)), "10.9.0.2")

    def answer(url, query):
        newest = min(SEGMENTS - 1, 4 + int((time.time() - began - SWARM_DELAY_S * (query != "viewer")) / 2))
        if url == "/live/v.m3u8":
            has_break = (query == "viewer") == is_the_viewers
            return playlist(newest, 2, lambda n: ads + break_path(n) if n in BREAK and has_break else f"s{n}.ts")
        if url.endswith(".ts"):
            return segment("blue", url)
        if url == "/look":
            return looks.append(query.split(",")) or b""
        if url == "/":
            return 200, {"Content-Type": "text/html"}, page[0]
        file = "web/node_modules/hls.js/dist/hls.min.js" if url == "/hls.min.js" else "web/dist" + url
        kind = "application/wasm" if url.endswith(".wasm") else "text/javascript"
        return (200, {"Content-Type": kind}, Path(file).read_bytes()) if os.path.isfile(file) else 404

    cdn = serve(answer, "10.9.0.1")
    show = Show(name, f"{cdn}/live/v.m3u8", "--public-input", watch=None, host="10.9.0.1")
    page.append(PAGE.replace("LINK", show.link))
    flags = "--headless --no-sandbox --disable-gpu --autoplay-policy=no-user-gesture-required --remote-debugging-port=0"
    flags += f" --user-data-dir={path(name)}.profile --unsafely-treat-insecure-origin-as-secure={cdn}"
    browser = start(["chromium", *flags.split(), cdn + "/"], stderr=sp.DEVNULL)
    time.sleep(80)
    browser.terminate()
    browser.wait()
    show.stop()
    red, (_, from_swarm, state) = sum(it[0] == "red" for it in looks) / 2, looks[-1]
    print(f"{name}: the break was shown for {red} s of {len(looks) / 2}; {from_swarm} bytes from the swarm; {state}")
    return red, int(from_swarm)
