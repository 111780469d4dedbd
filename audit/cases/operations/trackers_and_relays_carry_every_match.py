"""Two trackers and a relay are started once, and carry a paid match, a free one that is added on air,
and one that the standby adds after the first server has been killed.
"""

import json
import time
from pathlib import Path

from rig import BINARY, Viewer, failed, metrics, path, run, said, sh, spawn, stop, verdict, wait_for

TRACKERS = ["11.3.0.1:7351", "11.4.0.1:7351"]
DASHBOARDS = {"a": "127.0.0.1:7380", "b": "127.0.0.1:7381"}
AUDIENCE = 6
viewers, faults = {}, []


def serve(name, address, *role):
    flags = f"--listen {address}:7350 --input srt://{address}:9000 --dashboard {DASHBOARDS[name]} --cap 20Mbit"
    flags += "".join(f" --tracker {it}" for it in TRACKERS)
    return spawn(name, [BINARY, "serve", "--data", name, "--api-token", "0123456789abcdef" * 2, *flags.split(), *role])


def stream(server, *words):
    return json.loads(run("stream", *words, "--data", server, "--json").stdout)


def kick_off(server, name, *flags):
    match = stream(server, "add", name, *flags)
    urls = [match["publish"][it] for it in (["main", "standby"] if server == "a" else ["standby"])]
    outputs = "|".join(f"[f=mpegts:onfail=ignore]{it}" for it in urls)
    spawn(name, [*"ffmpeg -v error -re -i clip.ts -map 0 -c copy -f tee".split(), outputs])
    if not wait_for(lambda: stream(server, "list", name)["state"] == "live", 30):
        failed(f"{name} never went on air: {said(server)}")
    links = [stream(server, "ticket", name)["link"] if flags else match["link"] for _ in range(AUDIENCE)]
    first = 10 * (len(viewers) + 1)
    viewers[match["page"].split("/")[-2]] = [
        Viewer(f"{name}-{nth}", link, "--listen", f"11.{first + nth}.0.1:0") for nth, link in enumerate(links)
    ]


def lacks(server, since):
    figures, missing = metrics(DASHBOARDS[server]), []
    for name, audience in viewers.items():
        missing += [f"{it.name} has no picture" for it in audience if len(it.plays(since)) < 15]
        for figure, least in [("trackers", len(TRACKERS)), ("relays", 1), ("viewers_at_trackers", AUDIENCE)]:
            if (count := figures.get(f'{figure}{{stream="{name}"}}', 0)) < least:
                missing.append(f"{name} has {count:.0f} {figure}")
    return missing


def expect_all_carried(server, when):
    since = time.time()
    wait_for(lambda: time.sleep(0.5) or not lacks(server, since), 40)
    faults.extend(f"{when}, {it}" for it in lacks(server, since))


sh("mount -t tmpfs tmpfs /dev/shm")
sh(
    "ffmpeg -v error -f lavfi -i testsrc2=size=160x90:rate=25 -f lavfi -i sine -t 200 -g 25"
    " -c:v libx264 -preset ultrafast -b:v 250k -c:a aac -b:a 32k clip.ts"
)
a = serve("a", "11.1.0.1", "--standby", "11.2.0.1:7350")
serve("b", "11.2.0.1", "--standby-for", "11.1.0.1:7350")
if not wait_for(lambda: "Ready" in said("a") and "Ready" in said("b"), 30):
    failed(said("a") + said("b"))
Path(path("relay-link")).write_text(run("ticket", "--data", "a", "--relay").stdout)
spawn("relay", [BINARY, "relay", "relay-link", "--cap", "50Mbit", "--listen", "11.5.0.1:7353"])
for nth, address in enumerate(TRACKERS):
    Path(path(f"key-{nth}")).write_text(run("tracker-key", "--data", "a").stdout)
    spawn(f"tracker-{nth}", [BINARY, "tracker", "a/link", "--key", f"key-{nth}", "--listen", address])

kick_off("a", "derby", "--tickets")
expect_all_carried("a", "at first")
kick_off("a", "cup")
expect_all_carried("a", "with a second match")
stop(a)
kick_off("b", "final", "--tickets")
expect_all_carried("b", "after the takeover")
verdict(faults, "; ".join(faults) or f"{len(viewers)} matches have both trackers, the relay, and every viewer")
