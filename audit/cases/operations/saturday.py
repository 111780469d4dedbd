"""Ten paid matches on one pair of servers and one nginx. After a goal, half of all viewers move to
the smallest match within 10 s, and the first server is killed in that rush.

Every machine has a network namespace and a /24 of its own. It checks what viewers played, what
crossed each server's link, nginx's log and the recordings. Then it measures a hundred idle streams.

    saturday.py SWARMCAST [SEED [CAP_MBIT]]
"""

import bisect
import json
import os
import random
import subprocess
import sys
import threading
import time
from pathlib import Path

import rig
from rig import BINARY, failed, path, said, sh, spawn, stop, verdict, wait_for

AUDIENCES = [60, 16, 8, 5, 3, 2, 2, 2, 1, 1]
# Ten equal shares of either would be too little for the largest match.
CAP, BUDGET = float(sys.argv[3]) * 1e6 if sys.argv[3:] else 30e6, 16e6
VIDEO_KBIT, CLIP_S, RUSH_S, SETTLING_S = 250, 110, 10, 25
# In turn. The last has only the edge.
VIEWER_FLAGS = (
    [["--max-upload", "1500kbit"]] * 4 + [["--max-upload", "500kbit"]] * 2 + [["--no-upload"], ["--peers", "none"]]
)
# Promise P42, for those in the swarm and for those who have only the edge.
TAKEOVER_S = {False: 3, True: 5}
TOKEN = "0123456789abcdef0123456789abcdef"
SEED = int(sys.argv[2]) if sys.argv[2:] else random.randrange(1 << 20)
dice, faults = random.Random(SEED), []


def machine(name, network):
    """Returns the words that run a command on a new machine, whose address is `network`.2."""
    outside = [f"netns add {name}", f"link add to-{name} up type veth peer name eth0 netns {name}"]
    outside += [f"address add {network}.1/24 dev to-{name}"]
    inside = ["link set lo up", "link set eth0 up gso_max_segs 1", f"address add {network}.2/24 dev eth0"]
    inside += [f"route add default via {network}.1"]
    for where, lines in [([], outside), (["-n", name], inside)]:
        subprocess.run(["ip", *where, "-batch", "-"], input="\n".join(lines), text=True, check=True)
    return ["ip", "netns", "exec", name]


def serve(name, network, *flags):
    common = ["--cap", f"{CAP / 1e6}Mbit", "--edge", "http://12.0.3.2", "--edge-budget", f"{BUDGET / 1e6}Mbit"]
    return spawn(
        name, [*machine(name, network), BINARY, "serve", "--data", name, "--api-token", TOKEN, *common, *flags]
    )


def stream(server, *words):
    command = ["ip", "netns", "exec", server, BINARY, "stream", *words, "--data", server, "--json"]
    return json.loads(subprocess.run(command, cwd=rig.WORK, check=True, capture_output=True).stdout)


def start_nginx():
    conf = (
        Path(path("a/edge-nginx.conf"))
        .read_text()
        .replace("/var/lib/nginx/", path("cache-"))
        .replace("/var/log/nginx/", path(""))
    )
    folders = "".join(f"{it}_temp_path {path(it)};" for it in ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"])
    head = f"daemon off; user root; pid {path('nginx.pid')}; events {{ worker_connections 4096; }}"
    Path(path("nginx.conf")).write_text(f"{head} http {{ access_log off; {folders}\n{conf} }}")
    spawn("nginx", [*machine("edge", "12.0.3"), "nginx", "-e", "stderr", "-c", path("nginx.conf")])


class Viewing(rig.Viewer):
    """One fan's time with one match."""

    def __init__(self, fan, match, ticket):
        self.fan, self.match, self.name = fan, match["name"], f"v{fan}-{match['name']}"
        self.began, self.left, flags = time.time(), None, VIEWER_FLAGS[fan % len(VIEWER_FLAGS)]
        self.has_only_edge = "none" in flags
        watch = [BINARY, "watch", f"{match['link']}&ticket={ticket}", "--no-port-mapping", "--output", "/dev/null"]
        self.process = spawn(
            self.name, ["ip", "netns", "exec", f"v{fan}", *watch, "--events", f"{self.name}.json", *flags]
        )


def count_sent(samples):
    """Notes the IP bytes that each server has sent, between two readings of the clock."""
    while True:
        before, lines, after = time.time(), Path("/proc/self/net/dev").read_text().splitlines(), time.time()
        for name, frame_bytes, frames, *_ in (line.replace(":", " ").replace("to-", "").split() for line in lines[2:]):
            if name in samples:
                samples[name].append((before, after, int(frame_bytes) - 14 * int(frames)))
        time.sleep(0.02)


def highest_rate(samples, window_s):
    """The most bits a second in any window, of rising counts that were each read between two times."""
    ends = [after for _, after, _ in samples]
    return (
        max(samples[max(0, bisect.bisect(ends, before + window_s) - 1)][2] - count for before, _, count in samples)
        * 8
        / window_s
    )


def pictures(file):
    hashes = sh(f"ffmpeg -v error -i {file} -map 0:v -vsync passthrough -f framemd5 -")
    return [line.split()[-1] for line in hashes.splitlines() if not line.startswith("#")]


def expect(holds, text):
    print(("  " if holds else "! ") + text, flush=True)
    faults.extend([] if holds else [text])


def check_match(name, viewings, killed, source):
    events = [it["event"] for viewing in viewings for it in viewing.events()]
    on_time = events.count("played") / max(1, len(events))
    pauses = {False: 0, True: 0}
    for viewing in viewings:
        times = [it for it in [*viewing.plays(), viewing.left or time.time()] if it > killed - 2]
        gaps = [after - before for before, after in zip(times, times[1:], strict=False) if before < killed + RUSH_S]
        pauses[viewing.has_only_edge] = max([pauses[viewing.has_only_edge], *gaps])
    wait = max((it.plays() or [time.time()])[0] - it.began for it in viewings)
    were_told = all(
        "The broadcast has ended" in said(it.name) and it.plays(killed + SETTLING_S) for it in viewings if not it.left
    )
    exported = rig.run("export", f"a/streams/{name}", f"b/streams/{name}", "--output", f"{name}.ts")
    is_whole = exported.returncode == 0 and pictures(f"{name}.ts") == source
    expect(
        on_time >= 0.99 and all(pauses[it] <= TAKEOVER_S[it] for it in pauses) and were_told and wait < 20 and is_whole,
        f"{name}: {len(viewings)} viewers, on_time {on_time:.4f}, slowest start {wait:.1f} s,"
        f" takeover {pauses[False]:.1f} s ({pauses[True]:.1f} s on the edge),"
        f" all watched to the end: {were_told}, recording whole: {is_whole}",
    )


def cost_of(process, seconds):
    """Its resident megabytes, and the share of a core that it takes."""

    def ticks():
        return sum(map(int, Path(f"/proc/{process.pid}/stat").read_text().split()[13:15]))

    before = ticks()
    time.sleep(seconds)
    resident_kb = int(Path(f"/proc/{process.pid}/status").read_text().split("VmRSS:")[1].split()[0])
    return resident_kb / 1e3, (ticks() - before) / os.sysconf("SC_CLK_TCK") / seconds


def saturday():
    a, b = serve("a", "12.0.1", "--standby", "12.0.2.2:7350"), serve("b", "12.0.2", "--standby-for", "12.0.1.2:7350")
    if not wait_for(lambda: "Ready" in said("a") and "Ready" in said("b"), 30):
        failed(said("a") + said("b"))
    start_nginx()
    paid = ["--tickets", "--competition", "league", "--bitrate", f"{VIDEO_KBIT + 60}kbit"]
    matches = [stream("a", "add", f"match-{nth}", *paid) for nth in range(len(AUDIENCES))]
    expect(all(it["on_standby"] for it in matches), "the standby has every match")
    tickets = [stream("a", "ticket", "--competition", "league")["ticket"] for _ in range(sum(AUDIENCES))]
    seats = [match for match, audience in zip(matches, AUDIENCES, strict=True) for _ in range(audience)]
    dice.shuffle(seats)
    for fan in range(len(seats)):
        machine(f"v{fan}", f"13.{fan}.0")
    sh(
        "ffmpeg -v error -f lavfi -i testsrc2=size=160x90:rate=25,noise=alls=30:allf=t -f lavfi -i sine"
        f" -t {CLIP_S} -g 25 -c:v libx264 -preset ultrafast"
        f" -b:v {VIDEO_KBIT}k -maxrate {VIDEO_KBIT}k -bufsize {VIDEO_KBIT}k -c:a aac -b:a 32k clip.ts"
    )

    sent = {"a": [], "b": []}
    threading.Thread(target=count_sent, args=[sent], daemon=True).start()
    encoders = []
    for match in matches:
        outputs = "|".join(f"[f=mpegts:onfail=ignore]{match['publish'][it]}" for it in ["main", "standby"])
        encoders.append(
            spawn(match["name"], [*"ffmpeg -v error -re -i clip.ts -map 0 -c copy -f tee".split(), outputs])
        )
    if not wait_for(lambda: all(it["state"] == "live" for it in stream("a", "list")["streams"]), 20):
        failed("not every match went on air: " + said("a"))
    viewings = []
    for fan, match in enumerate(seats):
        viewings.append(Viewing(fan, match, tickets[fan]))
        time.sleep(0.15)
    time.sleep(SETTLING_S)

    movers = dice.sample([it for it in viewings if it.match != matches[-1]["name"]], len(viewings) // 2)
    goal, fatal = time.time(), dice.randrange(len(movers) // 4, len(movers) * 3 // 4)
    for nth, mover in enumerate(movers):
        time.sleep(max(0, goal + RUSH_S * nth / len(movers) - time.time()))
        mover.left = time.time()
        mover.process.terminate()
        viewings.append(Viewing(mover.fan, matches[-1], tickets[mover.fan]))
        if nth == fatal:
            killed = time.time()
            stop(a)
    for encoder in encoders:
        encoder.wait(CLIP_S)
    for match in matches:
        stream("b", "end", match["name"])
    wait_for(lambda: all(it.process.poll() is not None for it in viewings), 30)
    b.terminate()
    b.wait(30)

    source = pictures("clip.ts")
    for name in (it["name"] for it in matches):
        check_match(name, [it for it in viewings if it.match == name], killed, source)
    for name, samples in sent.items():
        peak = highest_rate(list(samples), 1)
        expect(peak <= CAP, f"server {name} sent at most {peak / 1e6:.1f} Mbit in a second, of {CAP / 1e6}")
    drawn = [(0, 0, 0)]
    for at, _, size, *_ in (line.split() for line in Path(path("swarmcast.log")).read_text().splitlines()):
        drawn.append((float(at), float(at), drawn[-1][2] + int(size)))
    peak = highest_rate(drawn, 10)
    expect(0 < peak <= BUDGET, f"the edge sent at most {peak / 1e6:.1f} Mbit/s over ten seconds, of {BUDGET / 1e6}")


def idle():
    servers = [
        serve("c", "12.0.4", "--standby", "12.0.5.2:7350"),
        serve("d", "12.0.5", "--standby-for", "12.0.4.2:7350"),
    ]
    wait_for(lambda: "Ready" in said("c") and "Ready" in said("d"), 30)
    for nth in range(100):
        stream("c", "add", f"match-{nth}")
    megabytes, core = cost_of(servers[0], 10)
    expect(megabytes < 200 and core < 0.1, f"a hundred idle streams take {megabytes:.0f} MB and {core:.3f} of a core")


os.environ["PATH"] += ":/usr/sbin:/sbin"
sh("mount -t tmpfs tmpfs /run && echo 1 > /proc/sys/net/ipv4/ip_forward")
print(f"seed {SEED}", flush=True)
saturday()
idle()
verdict(faults, f"{len(faults)} checks failed" if faults else "every check held")
