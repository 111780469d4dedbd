"""Faults of an origin that has a standby. The two are also meant to be alike, to viewers, DNS and nginx."""

import re
import signal
import subprocess
import time
import urllib.parse
import urllib.request

import network
from attacks import nginx, require, understood

from . import drill
from .site import TAPE_S, within

TAKEOVER_S = 5
PRIMARY, STANDBY = "a.example.org", "b.example.org"


class Pair:
    """Two origins, known by name."""

    def __init__(self, site, *flags, pipes=(None, None)):
        self.site, self.flags, self.studio = site, flags, site.host()
        self.hosts = {PRIMARY: site.host(), STANDBY: site.host()}
        site.set_names(self.hosts)
        self.primary, self.standby = map(self.start, self.hosts, pipes)
        self.link = self.primary.read("link")

    def start(self, name, pipe=None):
        partner = ("--standby", f"{STANDBY}:7350") if name == PRIMARY else ("--standby-for", f"{PRIMARY}:7350")
        return self.site.origin(self.hosts[name], "--advertise", name, *partner, *self.flags, stdin=pipe)

    def feed(self, *origins):
        self.site.encoder(self.studio, *(origins or (self.primary, self.standby)))

    def watch(self):
        """A viewer who has been playing the primary's broadcast for a while."""
        viewer = self.site.viewer(self.link)
        understood(within(20, lambda: len(viewer.plays()) > 40), "nothing was played before the fault")
        understood((self.primary.takeovers(), self.standby.takeovers()) == (1, 0), "the primary was not the one broadcasting")
        return viewer

    def judge_takeover(self, viewer, began):
        """The standby must take over in time and for good, and the viewer must see little of it."""
        within(began + TAKEOVER_S - time.time(), self.standby.takeovers)
        waited, is_in_time = time.time() - began, self.standby.takeovers()
        time.sleep(began + 20 - time.time())
        freeze = viewer.longest_freeze(began)
        share = sum(size for _, size in viewer.plays(began)) / (self.site.tape.stat().st_size / TAPE_S * 20)
        seen = f"in 20 s the viewer got {share:.0%} of the video, and had nothing for {freeze:.1f} s"
        require(is_in_time, f"no takeover in {TAKEOVER_S} s; {seen}")
        require((self.primary.takeovers(), self.standby.takeovers()) == (1, 1), f"they changed places again; {seen}")
        require(freeze <= TAKEOVER_S and share >= 0.75, seen)
        return f"the standby took over after {waited:.1f} s; {seen}"


@drill
def stalled_disk(site):
    "The disk of the origin that broadcasts hangs."
    pair = Pair(site)
    pair.feed()
    viewer = pair.watch()
    # Only the thread that writes the log is held up.
    seen = subprocess.run(f"timeout 1 strace -f -y -e trace=fdatasync -p {pair.primary.process.pid}".split(), capture_output=True, text=True)
    thread = re.search(r"\[pid +(\d+)\] fdatasync\(\d+<[^>]*\.seg>", seen.stderr)
    understood(thread, "no thread of the origin was syncing")
    strace = site.start(pair.primary.host, *f"strace -e trace=fdatasync -e inject=fdatasync:delay_enter=60s -p {thread[1]}".split())
    understood(within(5, lambda: "fdatasync(" in strace.said()), "no sync was held up")
    return pair.judge_takeover(viewer, time.time())


@drill
def starved_feed(site):
    "The encoder's path to the origin that broadcasts slows to a quarter of the bitrate. The standby's is perfect."
    pair = Pair(site)
    pair.feed()
    viewer, studio = pair.watch(), pair.studio.enter
    network.run(*studio, "ip", "-batch", "-", script="link add name slow type veth peer name slow netns 1\nlink set slow up\naddress add 10.1.0.2/24 dev slow")
    network.run("ip", "-batch", "-", script="link set slow up\naddress add 10.1.0.1/24 dev slow")
    network.run(*studio, *"tc qdisc add dev slow root tbf rate 500kbit burst 3000 latency 200ms".split())
    network.run(*studio, *f"ip route add {pair.primary.host.address} via 10.1.0.1".split())
    began = time.time()
    time.sleep(2)
    kbps = int(re.search(r"Sent (\d+)", network.run(*studio, *"tc -s qdisc show dev slow".split()))[1]) * 8 / 2000
    understood(200 < kbps < 800, f"the slow path carried {kbps:.0f} kbit/s, so the feed was not merely starved")
    return pair.judge_takeover(viewer, began)


@drill
def broken_pipe(site):
    "The encoder that is piped into the broadcasting origin is killed. The standby's goes on, until it too is stopped."
    encoders = [subprocess.Popen([*site.playback(), "-f", "mpegts", "-"], stdout=subprocess.PIPE) for _ in range(2)]
    pair = Pair(site, pipes=[it.stdout for it in encoders])
    viewer = pair.watch()
    encoders[0].kill()
    evidence = pair.judge_takeover(viewer, time.time())
    understood(pair.primary.process.poll() is not None, "the origin did not notice that its input had ended")
    encoders[1].terminate()
    within(10, lambda: viewer.process.poll() is not None)
    require(viewer.process.poll() == 0, "the viewer was not told when both feeds had ended")
    return evidence


@drill
def feigned_progress(site):
    "Before the broadcast, the children of both origins pretend to be getting a stream from the other."
    pair = Pair(site)
    origins, stream = (pair.primary, pair.standby), pair.link.split("@")[0]
    for host in site.host(), site.host():
        for origin in origins:
            link = f"{stream}@{origin.host.address}:7350"
            site.start(host, f"{site.program}-lab", "attack", "squat", link, "--listen", f"{host.address}:0", "--seconds", 60)
    has_children = lambda origin: re.search(r"to [1-9]\d* directly", origin.said())
    understood(within(30, lambda: all(map(has_children, origins))), "the liars did not become children of both")
    pair.feed()
    waited = within(TAKEOVER_S, lambda: any(it.takeovers() for it in origins))
    require(waited, f"neither origin was broadcasting {TAKEOVER_S} s after the encoder began")
    return f"an origin was broadcasting {waited:.1f} s after the encoder began"


def move(site, name):
    """The passive origin is rebuilt at a new address, and then has to take over."""
    pair = Pair(site)
    moves, stays = (pair.primary, pair.standby) if name == PRIMARY else (pair.standby, pair.primary)
    pair.feed(stays)
    viewer = site.viewer(pair.link)
    understood(within(20, viewer.plays), "nothing was played before the fault")
    moves.process.kill()
    pair.hosts[name] = site.host()
    site.set_names(pair.hosts)
    began, rebuilt = time.time(), pair.start(name)
    pair.feed(rebuilt)
    time.sleep(10)
    stays.process.kill()
    time.sleep(15)
    understood(rebuilt.takeovers(), "the rebuilt origin never broadcast")
    freeze = viewer.longest_freeze(began)
    # It must notice the silence and look the name up, on top of the takeover.
    require(freeze <= 2 * TAKEOVER_S, f"the viewer had nothing for {freeze:.1f} s")
    return f"the viewer had nothing for {freeze:.1f} s"


@drill
def primary_moved(site):
    "The primary is rebuilt at a new address under its old name, and then the standby is lost."
    return move(site, PRIMARY)


@drill
def standby_moved(site):
    "The standby is rebuilt at a new address under its old name, and then the primary is lost."
    return move(site, STANDBY)


def lose_name(site, name):
    pair = Pair(site)
    lost, left = (pair.primary, pair.standby) if name == PRIMARY else (pair.standby, pair.primary)
    lost.process.kill()
    site.set_names({other: host for other, host in pair.hosts.items() if other != name})
    understood(subprocess.run(["getent", "hosts", name], stdout=subprocess.DEVNULL).returncode, "the name could still be found")
    pair.feed(left)
    understood(within(10, left.takeovers), "the other origin never broadcast")
    viewer = site.viewer(pair.link)
    waited = within(TAKEOVER_S, viewer.plays)
    require(waited, f"a newcomer played nothing in {TAKEOVER_S} s: {viewer.said().splitlines()[-1:]}")
    return f"a newcomer played after {waited:.1f} s"


@drill
def primary_name_gone(site):
    "The primary's name has gone from DNS with its machine, and a newcomer asks to watch."
    return lose_name(site, PRIMARY)


@drill
def standby_name_gone(site):
    "The same for the standby."
    return lose_name(site, STANDBY)


def newest_segment(url):
    """The number of the last segment that the playlist at `url` lists, if both can be fetched."""
    fetch = urllib.request.build_opener(urllib.request.ProxyHandler({})).open
    try:
        with fetch(url, timeout=5) as playlist:
            folder, number = re.findall(r"^(\w+)/(\d+)\.ts$", playlist.read().decode(), re.MULTILINE)[-1]
            segment = urllib.parse.urljoin(playlist.url, f"{folder}/{number}.ts")
        fetch(segment, timeout=5).read()
        return int(number)
    except OSError:
        return None


@drill
def hls_through_takeovers(site):
    "HLS is played through nginx while the primary hangs and returns, and then the standby's link goes dead."
    cache = site.host()
    pair = Pair(site, "--hls", "--hls-outside-budget", "--edge", f"http://{cache.address}:8080", "--edge-budget", "100Mbit")
    nginx.start(cache, site.folder / "nginx", pair.primary.read("edge-nginx.conf"))
    pair.feed()
    pair.watch()
    url = f"http://{cache.address}:8080/hls/stream.m3u8"
    numbers = [newest_segment(url)]
    understood(numbers[0], "the edge served no HLS before the fault")
    check = lambda: subprocess.run([*pair.studio.enter, site.program, "check", pair.link], capture_output=True, text=True).stdout

    def follow(origin, takeovers):
        understood(within(10, lambda: origin.takeovers() == takeovers) is not None, "there was no takeover")
        time.sleep(6)
        for _ in range(4):
            time.sleep(2.5)
            numbers.append(newest_segment(url))
        require(None not in numbers, f"the edge did not serve the stream after a takeover: {numbers}")
        require(numbers == sorted(set(numbers)), f"the segments' numbers did not keep rising: {numbers}")

    pair.primary.process.send_signal(signal.SIGSTOP)
    within(10, pair.standby.takeovers)
    pair.primary.process.send_signal(signal.SIGCONT)
    follow(pair.standby, 1)
    require(newest_segment(f"http://{PRIMARY}:7350/hls/stream.m3u8"), "the passive origin did not send a player on")
    require(re.search(r"ok +edge +hls", check()), "`check` did not find the playlist")
    network.run("nft", f"add rule ip audit forward ip saddr {pair.standby.host.address} drop")
    follow(pair.primary, 2)
    network.run("nft", f"add rule ip audit forward ip saddr {cache.address} tcp dport 7350 reject with tcp reset")
    time.sleep(2)
    require(re.search(r"FAIL +edge +hls", check()), "`check` did not notice an edge with no playlist")
    return f"the edge served all {len(numbers)} playlists and segments through two takeovers, with rising numbers"
