"""Caches to put before an origin: a real Varnish, a real nginx, and stand-ins for three CDNs' documented rules."""

import collections
import dataclasses
import http.client
import http.server
import itertools
import math
import re
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from rig import FPS, Origin, Viewer, failed, frame, get, path, said, sh, spawn, wait_for

HOST, PORTS = "11.1.0.1", itertools.count(20000)


@dataclasses.dataclass(frozen=True)
class Rules:
    """What a cache does. The defaults are those of one that does all that an origin could wish for."""

    # How it names itself in a response.
    headers: tuple = ()
    # The statuses that it keeps for their max-age, and for how many seconds if they have none.
    cacheable: tuple = (200, 206)
    default_ttl: int = 0
    obeys_no_store: bool = True
    # The statuses that it keeps for ten seconds, whatever their headers.
    always_kept: tuple = ()
    # After `no-store`, it neither merges nor keeps any later answer for that address.
    passes_after_no_store: bool = False
    # Those who waited for an answer that is not kept "share" it, "queue" again, or all "rush" to the origin.
    waiters: str = "share"
    # The statuses on which it asks the next origin.
    fails_over: tuple = (404, 410, 502)
    forwards_ranges: bool = False
    drops_queries: bool = False
    needs_user_agent: bool = False
    # It keeps only paths that end with one of these.
    suffixes: tuple = ("",)


CLOUDFRONT = Rules(
    headers=(("via", "1.1 0123.cloudfront.net (CloudFront)"),),
    always_kept=(404, 414, 500, 501, 502, 503, 504),
    waiters="rush",
    fails_over=(400, 403, 404, 416, 500, 502, 503, 504),
    forwards_ranges=True,
    drops_queries=True,
)
CLOUDFLARE = Rules(
    headers=(("server", "cloudflare"),),
    cacheable=(200, 206, 301, 302, 303, 404, 410),
    default_ttl=180,
    waiters="rush",
    fails_over=(),
    needs_user_agent=True,
    suffixes=(".bin",),
)
FASTLY = Rules(
    headers=(("via", "1.1 varnish"), ("x-served-by", "cache-ams1-AMS")),
    cacheable=(200, 203, 300, 301, 302, 404, 410),
    default_ttl=3600,
    obeys_no_store=False,
    waiters="queue",
    fails_over=(),
)
FASTLY_THAT_PASSES = dataclasses.replace(FASTLY, passes_after_no_store=True)


def serve(answer):
    """`answer(path, headers)` returns the status, the headers and the body. Returns the server's URL."""

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

        def do_GET(self):
            status, headers, body = answer(self.path, self.headers)
            self.send_response_only(status)
            for name, value in {**headers, "content-length": len(body)}.items():
                self.send_header(name, str(value))
            self.end_headers()
            self.wfile.write(body)

        def handle(self):
            try:
                super().handle()
            except ConnectionError:
                pass  # The viewer has given up.

    class Server(http.server.ThreadingHTTPServer):
        request_queue_size = 512

    server = Server((HOST, next(PORTS)), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://{HOST}:{server.server_port}"


def edge_key(origin):
    return open(path(origin.name + "/edge-key")).read().strip()


class StandIn:
    """A cache that follows `rules`, and shows the edge's key."""

    def __init__(self, rules):
        self.rules, self.ports, self.key = rules, [], None
        self.kept, self.passed, self.copies = {}, set(), collections.Counter()
        self.locks = collections.defaultdict(threading.Lock)
        self.url = serve(self.answer)

    def start(self, origin, ports):
        self.key, self.ports = edge_key(origin), ports

    def fill(self, url, byte_range):
        headers = {"Swarmcast-Edge-Key": self.key, **({"Range": byte_range} if byte_range else {})}
        for port in self.ports:
            origin = http.client.HTTPConnection(HOST, port, timeout=10)
            try:
                origin.request("GET", url, headers=headers)
                got = origin.getresponse()
                reply = got.status, {name.lower(): value for name, value in got.getheaders()}, got.read()
            except (OSError, http.client.HTTPException):
                reply = 502, {}, b""
            origin.close()
            if reply[0] not in self.rules.fails_over:
                break
        self.copies[url] += reply[0] in (200, 206)
        return reply

    def lifetime(self, status, control):
        if status in self.rules.always_kept:
            return 10
        if status not in self.rules.cacheable or (self.rules.obeys_no_store and "no-store" in control):
            return 0
        max_age = re.search(r"max-age=(\d+)", control)
        return int(max_age[1]) if max_age else self.rules.default_ttl

    def look_up(self, url, byte_range):
        asked = time.time()
        with self.locks[url]:
            filled, lifetime, reply = self.kept.get((url, None), (0, 0, None))
            if filled + lifetime <= time.time():
                filled, lifetime, reply = self.kept.get((url, byte_range), (filled, lifetime, reply))
            has_waited = filled > asked
            if filled + lifetime > time.time() or (has_waited and self.rules.waiters == "share"):
                return reply
            if url not in self.passed and not (has_waited and self.rules.waiters == "rush"):
                status, headers, _ = reply = self.fill(url, byte_range)
                control = headers.get("cache-control", "")
                if self.rules.passes_after_no_store and "no-store" in control:
                    self.passed.add(url)
                else:
                    part = byte_range if status == 206 else None
                    self.kept[url, part] = time.time(), self.lifetime(status, control), reply
                return reply
        status, headers, _ = reply = self.fill(url, byte_range)
        if status == 200 and url not in self.passed:
            self.kept[url, None] = time.time(), self.lifetime(status, headers["cache-control"]), reply
        return reply

    def answer(self, url, request):
        rules, bare = self.rules, url.split("?")[0]
        if rules.needs_user_agent and not request["User-Agent"]:
            status, headers, body = 403, {}, b"blocked"
        elif not bare.endswith(rules.suffixes):
            status, headers, body = self.fill(url, None)
            headers["cf-cache-status"] = "DYNAMIC"
        else:
            byte_range = request["Range"] if rules.forwards_ranges else None
            status, headers, body = self.look_up(bare if rules.drops_queries else url, byte_range)
        headers = {**headers, **dict(rules.headers)}
        if status == 200 and (span := re.fullmatch(r"bytes=(\d+)-(\d+)", request["Range"] or "")):
            first, last = int(span[1]), min(int(span[2]), len(body) - 1)
            headers["content-range"] = f"bytes {first}-{last}/{len(body)}"
            return 206, headers, body[first : last + 1]
        return status, headers, body


class RealCache:
    def __init__(self):
        self.address = f"{HOST}:{next(PORTS)}"
        self.url = f"http://{self.address}"

    def run(self, name, argv):
        spawn(name, argv)
        if not wait_for(lambda: get(self.address, "/none")[0], 60):
            failed(f"{name} did not start: {said(name)}")


class Varnish(RealCache):
    """With its built-in rules, the edge's key, and any more `vcl`."""

    def __init__(self, vcl=""):
        super().__init__()
        self.vcl = vcl

    def start(self, origin, ports):
        name = origin.name + "-varnish"
        with open(path(name + ".vcl"), "w") as vcl:
            vcl.write(f"""vcl 4.1; backend origin {{ .host = "{HOST}"; .port = "{ports[0]}"; }}
                sub vcl_backend_fetch {{ set bereq.http.Swarmcast-Edge-Key = "{edge_key(origin)}"; }} {self.vcl}""")
        options = f"-F -j none -T none -a {self.address} -s malloc,64m".split()
        self.run(name, ["/usr/sbin/varnishd", *options, "-f", path(name + ".vcl"), "-n", path(name)])


class Nginx(RealCache):
    """With the file that the origin writes. Only one can run at a time."""

    def start(self, origin, _):
        sh("mkdir lib logs && mount --bind lib /var/lib/nginx && mount --bind logs /var/log/nginx")
        site = path(origin.name + "/edge-nginx.conf")
        with open(path("nginx.conf"), "w") as config:
            config.write(f"daemon off; user root; pid {path('nginx.pid')}; events {{}} http {{ include {site}; }}")
        self.run("nginx", ["/usr/sbin/nginx", "-c", path("nginx.conf"), "-e", "stderr"])


class BehindCache(Origin):
    """An origin of 1 Mbit/s with `cache` as its edge. What its feed has missed in a `stall` comes at double speed."""

    def __init__(self, name, cache, port, *flags, cap="6Mbit"):
        self.stalled = (math.inf, math.inf)
        edge = ["--edge", cache.url, "--edge-budget", "2Gbit", "--bitrate", "1Mbit"]
        super().__init__(name, "--listen", f"{HOST}:{port}", "--cap", cap, *edge, *flags, kbit=950)

    def stall(self, seconds):
        self.stalled = (time.time(), time.time() + seconds)

    def picture(self, number, packets):
        return frame(number % FPS == 0, packets)

    def _feed(self, packets, seconds):
        first = int(time.time() * FPS)
        try:
            for number in range(first, first + seconds * FPS):
                due, (stopped, resumed) = number / FPS, self.stalled
                if due > stopped:
                    due = max(due, resumed + (due - stopped) / 2)
                time.sleep(max(0, due - time.time()))
                self.process.stdin.write(self.picture(number, packets))
        except (OSError, ValueError):
            pass  # The origin has been stopped.


def broadcast(name, cache, *flags, **options):
    """A lone origin, with `cache` running before it."""
    port = next(PORTS)
    origin = BehindCache(name, cache, port, *flags, **options)
    cache.start(origin, [port])
    return origin


def audience(origin, count):
    """Viewers who have no peers, once all of them play."""
    time.sleep(4)
    viewers = [Viewer(f"{origin.name}-{nth}", origin.link, "--peers", "none") for nth in range(count)]
    for viewer in viewers:
        if not wait_for(viewer.plays, 30):
            failed(f"{viewer.name} did not begin to play")
    time.sleep(6)
    return viewers


def side_by_side(trial, caches):
    """The result of `trial(name, cache)` for each, by name."""
    with ThreadPoolExecutor(len(caches)) as pool:
        return dict(zip(caches, pool.map(trial, caches, caches.values()), strict=True))
