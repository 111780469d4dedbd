"""Runs with few viewers, for the promises and the parts of promises that no other run tries."""
import json, os, signal, subprocess as sp, time

from commands import command
from judge import *
from runs import DECLARED, USUAL, capped, nearby, run
from stage import WORK, Host, Stage, sh


def name_hosts(**hosts):
    is_first = not os.path.exists(f"{WORK}/hosts")
    open(f"{WORK}/hosts", "w").write("127.0.0.1 localhost\n" + "".join(f"{host.ip} {name}.test\n" for name, host in hosts.items()))
    is_first and sh(f"mount --bind {WORK}/hosts /etc/hosts")


@run
def players(binary, seed):
    """Several players on one viewer, one of them stopped; --lan; a relay at the end; and a cap on the command line."""
    s = Stage(binary, seed, [(60, USUAL)])
    a, spare, outside = s.server_host(1), Host(5), Host(6)
    homes, shared = s.make_homes(6, "home", (4000, 8000), "open cone"), s.make_homes(1, "lan", (8000, 8000), "cone", ["--lan"])[0]
    open(f"{WORK}/origin.toml", "w").write('[origin]\ncap = "90Mbit"\nbitrate = "2Mbit"\n')
    origin = s.origin(a, None, "--cap", "9Mbit", config=f"{WORK}/origin.toml")
    relay = s.serve(spare, "relay", "relay", sh(f"{s.binary} ticket --data {WORK}/a --relay").strip(), "--cap", "6Mbit")
    s.join(homes + [shared], 2, 2), s.until(10)
    fetch = lambda host, ip, name: s.spawn(host, name, ["curl", "-sfN", "-m", "70", "-o", f"{WORK}/{name}", f"http://{ip}:7380/stream.ts"])
    steady, stopped = fetch(homes[0].host, "127.0.0.1", "steady"), fetch(homes[0].host, "127.0.0.1", "stopped")
    # The router is on the viewer's own network.
    beside = sp.Popen(["curl", "-sfN", "-m", "5", "-o", f"{WORK}/beside", f"http://10.0.{shared.host.number}.2:7380/stream.ts"])
    # It forwards packets for the private address, as if the port had been opened to the world.
    refused = fetch(outside, f"10.0.{shared.host.number}.2", "outside")
    s.until(15), stopped.process.send_signal(signal.SIGSTOP), s.until(45), stopped.process.send_signal(signal.SIGCONT)
    s.until(s.length + 0.1), origin.pipes[0].close()
    s.wait_for(lambda: relay.ended and steady.ended and stopped.ended and all(it.life.ended for it in s.homes), 25), time.sleep(0.3), beside.wait()
    r = capped(s.finish(), 9000, a, promise="P4 P64")
    got = lambda name: open(f"{WORK}/{name}", "rb").read() if os.path.exists(f"{WORK}/{name}") else b""
    video, whole, broken = s.videos[0].bytes, got("steady"), got("stopped")
    offsets = [s.videos[0].index.get(broken[at:at + 188]) for at in range(0, len(broken), 188)]
    rejoins = [s.videos[0].frame(b + 3 * 188) for a, b in zip(offsets, offsets[1:]) if None not in (a, b) and b != a + 188]
    return r, [("P11 P22", len(whole) > 0.75 * len(video) and video.endswith(whole), f"/stream.ts gave the last {len(whole) / len(video):.0%} of the input in one piece, beside a player that was stopped for 30 s"),
               ("P7", bool(rejoins) and not any(it % 50 for it in rejoins) and video.endswith(broken[-188:]), f"the stopped player rejoined at frames {rejoins}, with a keyframe in every 50"),
               *decoded(r, r.lives, promise="P22")[:1],
               ("P21", bool(got("beside")) and not got("outside"), f"with --lan, a machine at home got {len(got('beside'))} bytes, and one elsewhere {len(got('outside'))} (curl exited with {refused.process.poll()})"),
               ("P35", r.servers[1].code == 0, f"at the end of the broadcast, the relay exited with {r.servers[1].code}")]


@run
def deaf_log(binary, seed):
    """Nobody reads the origin's standard error. Then its disk fills up, and it is restarted with room."""
    s = Stage(binary, seed, [(70, USUAL)])
    a, homes = s.server_host(1), s.make_homes(8, "home", (4000, 8000), "open cone")
    sh(f"mkdir {WORK}/a; mount -t tmpfs -o size=100m none {WORK}/a")
    origin = s.origin(a, 12000, *DECLARED)
    # A full pipe blocks whoever writes to it next.
    s.poll.unregister(origin.process.stderr)
    jam = os.open(f"/proc/{origin.process.pid}/fd/2", os.O_WRONLY | os.O_NONBLOCK)
    for size in 4096, 1:
        try:
            while os.write(jam, b"\n" * size):
                pass
        except BlockingIOError:
            pass
    os.close(jam)
    s.join(homes, 2, 2), s.until(34)
    s.listen(origin.process.stderr, lambda data, at: s.on_text(origin, data, at))
    full = s.until(36)
    s.keep_log("a")
    command(s, a, "export", f"{WORK}/a", "--output", f"{WORK}/before.ts")
    sh(f"cat /dev/zero > {WORK}/a/filler 2>/dev/null || true"), s.until(46)
    had_exited = origin.process.poll()
    s.kill(origin), os.unlink(f"{WORK}/a/filler"), s.origin(a, 12000, *DECLARED)
    back = s.now()
    s.until(70)
    r = capped(s.finish(), 12000, a)
    verified, warned = command(s, a, "verify", f"{WORK}/a"), told(r.servers[0], "NOT being recorded", full)
    command(s, a, "export", f"{WORK}/a", "--output", f"{WORK}/after.ts")
    before, after = (open(f"{WORK}/{it}.ts", "rb").read() for it in ("before", "after"))
    return r, [*decoded(r, r.lives, 0, full - 2, promise="P79", who="viewers, while the origin's standard error was full,")[:1],
               ("P40 P137", had_exited is None and bool(warned), f"on a full disk the origin {'went on' if had_exited is None else 'exited'}, and said {len(warned)} times that it was not recording"),
               ("P135", len(before) > 1e6 and after.startswith(before), f"the folder exported {len(before)} bytes before the disk filled, and {len(after)} after, which must begin with those"),
               resumed_within("P37 P40", r, r.lives, full, back, 5, "after a restart with room on the disk"),
               ("P69 P72", verified[0] == 0, f"verify then exited with {verified[0]}: {verified[1][-150:]!r}")]


@run
def renamed(binary, seed):
    """The origin is lost and rebuilt elsewhere under its name. Then the standby is lost and its name is deleted. A relay must follow."""
    s = Stage(binary, seed, [(90, USUAL)])
    a, b, c, spare = s.server_host(1), s.server_host(2), s.server_host(3), Host(5)
    homes, late = s.make_homes(10, "home", nats="open cone"), s.make_homes(3, "late", (4000, 8000), "open cone")
    name_hosts(first=a, second=b)
    start = lambda host, data: s.origin(host, 20000, *DECLARED, "--advertise", "first.test", "--standby", "second.test:7350", data=data)
    first = start(a, "a")
    s.copy_key("b"), s.copy_key("c")
    second = s.origin(b, 20000, *DECLARED, "--advertise", "second.test", "--standby-for", "first.test:7350", data="b")
    s.serve(spare, "relay", "relay", sh(f"{s.binary} ticket --data {WORK}/a --relay").strip(), "--cap", "6Mbit", "--metrics", "127.0.0.1:7390")
    s.join(homes, 4, 3)
    lost = s.until(20)
    s.kill(first), s.until(28), name_hosts(first=c, second=b), start(c, "c")
    moved = s.until(55)
    s.kill(second), name_hosts(first=c), s.join(late, 68, 2), s.until(90)
    is_ready = s.get(spare, "/readyz")[0] == 200
    r = capped(s.finish(), 20000, a, b, c)
    return r, [moved_within("P42", r, group(r, "home"), lost, 5, "the first origin was lost"),
               moved_within("P47", r, group(r, "home"), moved, 10, "the standby was lost, after the first origin had moved", 20),
               ("P47", all(it.runs for it in group(r, "late")), f"{sum(bool(it.runs) for it in group(r, 'late'))} of 3 newcomers played with one of the two names gone"),
               ("P39", is_ready, f"the relay {'had' if is_ready else 'lacked'} the stream at the end")]


LYING_EDGE = """
import http.server, os, random, sys, time, urllib.request
began, seen, replays = float(sys.argv[2]), [], []

class Edge(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_GET(self):
        try:
            reply = urllib.request.urlopen(urllib.request.Request(sys.argv[1] + self.path, headers=dict(self.headers)))
        except urllib.error.HTTPError as error:
            reply = error
        body, now = bytearray(reply.read()), time.time() - began
        if reply.status in (200, 206) and len(body) > 1000:
            seen.append(bytes(body))
            kind = "true" if now < 15 or len(replays) >= 6 else "damaged" if now < 25 else "old"
            if kind == "damaged":
                body[random.randrange(len(body))] ^= 1
            elif kind == "old":
                body = seen[0]
                replays.append(now)
            os.write(1, f"{kind} {now}\\n".encode())  # One write, so that threads cannot mix their lines.
        self.send_response(reply.status)
        for name, value in reply.headers.items():
            name.lower() in ("content-length", "transfer-encoding", "connection") or self.send_header(name, value)
        self.send_header("Content-Length", len(body)), self.end_headers(), self.wfile.write(body)

    def log_message(*_):
        pass

http.server.ThreadingHTTPServer(("", 8080), Edge).serve_forever()
"""


@run
def lying_edge(binary, seed):
    """The edge flips a bit in each object for 10 s, then answers six requests with an old object, and then is honest again."""
    s = Stage(binary, seed, [(130, USUAL)], loss=1)
    a, e, cache = s.server_host(1), Host(3), Host(4)
    homes, offices = s.make_homes(8, "home", nats="open cone"), s.make_homes(3, "office", nats="office")
    s.origin(a, 40000, *DECLARED, "--edge", f"http://{e.ip}:8080", "--edge-budget", "60Mbit")
    nearby(s, e, [cache] + [it.host for it in offices]), nearby(s, a, [cache] + [it.host for it in offices]), s.edge(cache), s.until(0)
    s.spawn(e, "liar", ["python3", "-c", LYING_EDGE, f"http://{cache.ip}:8080", s.began], stdout=open(f"{WORK}/served", "w"))
    s.join(homes + offices, 3, 4), s.until(130)
    r = capped(s.finish(), 40000, a)
    served = lambda kind, since=0: sum(it.split()[0] == kind and float(it.split()[1]) > since for it in open(f"{WORK}/served"))
    return r, [("P52 P93", all(it.runs[-1][0] > 125 for it in r.lives) if served("damaged") and served("old") else None,
                f"the edge served {served('damaged')} damaged objects and {served('old')} old ones; its viewers played {share(r, group(r, 'office')):.0%}"),
               ("P52", served("true", 25) > 20, f"once it was honest again, it served {served('true', 25)} objects"),
               *decoded(r, group(r, "home"), promise="P52", who="homes")[:1]]


@run
def polluted(binary, seed):
    """Five of 25 viewers are the lab's attackers, which corrupt what they forward."""
    s = Stage(binary, seed, [(70, USUAL)])
    a, homes, liars = s.server_host(1), s.make_homes(20, "home", (3000, 12000), "open cone"), s.make_homes(5, "liar", (20000, 20000), "open")
    s.origin(a, 12000, *DECLARED)
    for n, it in enumerate(liars):
        s.at(2 + n, s.spawn, it.host, f"liar{n}", [f"{s.binary}-lab", "attack", "pollute", s.link, "--listen", f"{it.host.ip}:7000", "--seconds", 80, "--seed", n])
    s.join(homes, 3, 12), s.until(70)
    r = capped(s.finish(), 12000, a)
    banned = {int(host) for it in r.lives for _, text in it.debug + it.said if "sent bad data" in text for host in re.findall(r"198\.18\.(\d+)\.2", text)}
    guilty, (_, is_exact, evidence) = {it.host.number for it in liars}, exact_bytes(r)
    return r, [("P93", is_exact and in_order(r)[1] and in_time(r)[1] if banned else None, f"beside polluters, {evidence}"),
               ("P97", banned <= guilty if banned else None, f"{len(banned & guilty)} of 5 polluters were banned, and {len(banned - guilty)} honest viewers"),
               *decoded(r, r.lives, promise="P98")[:1]]


@run
def encoders(binary, seed):
    """An SRT encoder leaves and returns, the ladder's ffmpeg is killed and then stopped, and --end-after ends the broadcast."""
    s = Stage(binary, seed, [(70, USUAL)], loss=0)
    a, home, key = Host(1), Host(10), "0123456789abcdef"
    open(f"{WORK}/clip.ts", "wb").write(s.videos[0].bytes)
    origin = s.serve(a, "origin", "origin", "--data", f"{WORK}/a", "--listen", f"{a.ip}:7350", "--cap", "12Mbit", "--input", "srt://0.0.0.0:9000",
                     "--input-key", key, "--ladder", "600kbit,300kbit", "--end-after", "12")
    assert s.wait_for(lambda: s.has_said(origin, "Watch with"), 10), origin.said
    publish = lambda secret: s.spawn(a, "encoder", f"ffmpeg -v error -re -i {WORK}/clip.ts -c copy -f mpegts srt://127.0.0.1:9000?passphrase={secret}".split())
    viewer, reads = s.spawn(home, "viewer", [s.binary, "watch", f"{WORK}/a/link", "--no-port-mapping", "--quality", "lowest", "--output", "-"], stdout=sp.PIPE), []
    s.listen(viewer.process.stdout, lambda data, at: data and reads.append(at))
    transcoders = lambda: sh(f"pgrep -P {origin.process.pid} ffmpeg || true").split()
    stranger = publish("not-the-passphrase")
    time.sleep(6)
    was_refused, encoder = not reads and stranger.process.poll(), publish(key)
    marks = []
    for how in signal.SIGKILL, signal.SIGSTOP:
        time.sleep(12), marks.append(time.time())
        for pid in transcoders():
            os.kill(int(pid), how)
    time.sleep(16), encoder.process.kill(), time.sleep(7)
    back, encoder = time.time(), publish(key)
    time.sleep(10), encoder.process.send_signal(signal.SIGINT)
    left = time.time()
    s.wait_for(lambda: origin.ended and viewer.ended, 30), time.sleep(0.3)
    stood = [max(b - a for a, b in zip(reads, reads[1:]) if b > at and a < at + 10) for at in marks]
    resumed, ended = min([it for it in reads if it > back], default=1e99) - back, (viewer.ended or 1e99) - left
    return None, [("P83", bool(was_refused), "an SRT encoder with the wrong passphrase was refused"),
                  ("P85", stood[0] < 5 and stood[1] < 10, f"the picture stood still for {stood[0]:.1f} s when ffmpeg was killed, and {stood[1]:.1f} s when it hung"),
                  ("P41", resumed < 3, f"with a ladder, the picture moved {resumed:.1f} s after the encoder was started again"),
                  ("P41", 11 < ended < 20 and [origin.process.poll(), viewer.process.poll()] == [0, 0], f"with --end-after 12, the viewer exited {ended:.1f} s after the encoder")]


@run
def building(binary, seed):
    """Sixteen viewers behind one NAT that does not hairpin, beside eight homes."""
    s = Stage(binary, seed, [(70, USUAL)])
    a, homes, office = s.server_host(1), s.make_homes(8, "home", nats="open cone"), s.make_homes(1, "office", (20000, 20000), "cone")[0]
    for it in homes:
        s.tap(it.host)
    s.origin(a, 20000, *DECLARED)
    s.join(homes, 2, 4), s.join([office] * 16, 4, 10)
    came_in = lambda: json.loads(office.host.sh("ip -json -s link show eth0"))[0]["stats64"]["rx"]["bytes"]
    s.until(40)
    before = came_in()
    s.until(70)
    copies = (came_in() - before) * 8 / 30_000 / USUAL
    r = capped(s.finish(), 20000, a)
    private = f"10.0.{office.host.number}.2"
    knows = lambda life: any(private in text for _, text in life.debug + life.said)
    told_of_it, sent_to_it = sum(map(knows, group(r, "home"))), sum(it[3][0] == 10 for tap in r.taps.values() for it in tap)
    return r, [("P36", copies < 5 and all(it.runs for it in r.lives), f"{copies:.1f} copies came in, headers included, for {sum(bool(it.runs) for it in group(r, 'office'))} viewers"),
               *decoded(r, group(r, "office"), promise="P36")[:1],
               ("P92", not told_of_it and not sent_to_it if any(map(knows, group(r, "office"))) else None,
                f"{told_of_it} viewers elsewhere logged its private address, and {sent_to_it} packets went to any")]


@run
def two_releases(binary, seed):
    """Half of the viewers and the standby run the program that OTHER_RELEASE names. Each origin is lost in turn."""
    s = Stage(binary, seed, [(100, USUAL)])
    a, b, ours, theirs = s.server_host(1), s.server_host(2), s.binary, os.path.abspath(os.environ["OTHER_RELEASE"])
    homes = s.make_homes(20, "home", nats="open open cone cone") + s.make_homes(2, "office", nats="office")
    nearby(s, a, [it.host for it in homes[20:]]), nearby(s, b, [it.host for it in homes[20:]])

    def of_release(program, start, *args, **more):
        s.binary = program
        return start(*args, **more)
    start_first = lambda: of_release(ours, s.origin, a, 40000, *DECLARED, "--standby", f"{b.ip}:7350")
    first = start_first()
    s.copy_key("b")
    second = of_release(theirs, s.origin, b, 40000, *DECLARED, "--standby-for", f"{a.ip}:7350", data="b")
    for n, it in enumerate(homes):
        s.at(4 + n / 4, of_release, (ours, theirs)[n % 2], s.watch, it)
    lost = s.until(35)
    s.kill(first), s.until(45), start_first()
    again = s.until(70)
    s.kill(second), s.until(100)
    r = capped(s.finish(), 40000, a, b)
    return r, [("P48", all(it.runs and it.runs[-1][0] > 95 for it in r.lives), f"{sum(bool(it.runs) and it.runs[-1][0] > 95 for it in r.lives)} of 22 were playing at the end"),
               *decoded(r, r.lives, 0, 1e9, [(at - 3, at + 10) for at in (lost, again)], promise="P48", who="viewers, outside the takeovers,")[:1],
               moved_within("P48", r, group(r, "home"), lost, 5, "the other release took over"),
               moved_within("P48", r, group(r, "home"), again, 5, "this one took over from it")]
