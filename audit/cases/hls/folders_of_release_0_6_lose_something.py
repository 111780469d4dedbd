"""Data folders that release 0.6.0 wrote open whole: matches, links, tickets, exports, replays and bills.

`_folders-0.6.tar.xz` has these, and what that release answered from them:

- origin: a pair of `origin`s on RTMP, with `--rewind` and `--hls`. An unlike backup encoder takes over, and so does the
  standby. The origin then comes back.
- serve: a `serve` pair with the same flags and faults, with a free match on SRT, a paid one on RTMP, and one to come.
- follow: a pair that follows two renditions of HLS, through an outage of its server and a takeover.
- file: a lone origin that played a file, and so has only its log.

They are verified and exported. Servers are then started on them and asked again. Last, more is recorded in them.
Its keys are for this case alone. Running this on release 0.6.0 with WRITE=1 made it. Do not write it again with a later
release.
"""

import functools
import hashlib
import http.server
import json
import os
import threading
import time
from pathlib import Path

from _hls import BOX, Site, clip, get, hls_replay, path, rewind, sh, spans, spawn, together, verdict
from _old_folders import bill, differences, exported, piped

ARCHIVE = Path(__file__).resolve().with_name("_folders-0.6.tar.xz")
KEY, MATCHES = "0123456789abcdef", ("free", "paid", "later")
ORIGINS = Site("origin", f"--hls --rewind 1h --end-after 8 --input-key {KEY}", edge=False)
SERVERS = Site("serve", "--hls --rewind 1h", command="serve", edge=False)
FOLLOWERS = Site("follow", "--public-input", edge=False)
PLAYLIST = f"http://11.{FOLLOWERS.n}.0.1:8080/master.m3u8"
# The match is the first 24 s of the clips. What is recorded in its folders later begins at 30 s.
LENGTH, LATER, LATER_PICTURES = 24, 30, set(range(30 * 25, 32 * 25))


class Packager(http.server.SimpleHTTPRequestHandler):
    """Lists the last five of the segments from `first` that are due, and answers 503 during `outage`."""

    began, first, end, outage = 0, 0, 0, ()

    def log_message(self, *_):
        pass

    def do_GET(self):
        now, name = time.time() - self.began, self.path[1:].split(".")[0]
        if int(now) in self.outage:
            return self.send_error(503)
        if not self.path.endswith(".m3u8"):
            return super().do_GET()
        listed = range(self.first, min(self.first + int(now / 2) + 1, self.end))[-5:]
        text = f"#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:{listed[0]}\n"
        text += "".join(f"#EXTINF:2,\n{name}-{it}.ts\n" for it in listed)
        if name == "master":
            text = "#EXT-X-STREAM-INF:BANDWIDTH=150000\nclip.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=100000\nlow.m3u8\n"
        self.send_response(200), self.end_headers()
        return self.wfile.write(f"#EXTM3U\n{text}".encode())


def package(start, end, outage=()):
    for name, kbit in ("clip", 40), ("low", 20):
        clip(36, f"{name}-whole", kbit=kbit)
        cut = f"-f hls -hls_time 2 -hls_list_size 0 -hls_segment_filename {name}-%d.ts"
        sh(f"ffmpeg -v error -i {name}-whole.ts -c copy {cut} {name}.m3u8")
    Packager.began, Packager.first, Packager.end, Packager.outage = time.time(), start // 2, end // 2, outage
    server = http.server.ThreadingHTTPServer(("", 8080), functools.partial(Packager, directory=BOX.folder))
    threading.Thread(target=server.serve_forever, daemon=True).start()


def start(site):
    for it in "AB":
        source = {ORIGINS: f"rtmp://{site.ip[it]}:1935", FOLLOWERS: PLAYLIST}.get(site)
        site.start(it, f"--input srt://{site.ip[it]}:9000" * (site is SERVERS), source=source)


def origins_input(ending=""):
    return {"publish": {it: f"rtmp://{ORIGINS.ip[it]}:1935/live/{KEY}{ending}" for it in "AB"}}


def send_by_srt(match, name, seconds):
    urls = [url for it in match["inputs"] for url in (it["main"], it["standby"]) if url.startswith("srt")]
    words = f"ffmpeg -v error -re -t {seconds} -i {name}.ts -map 0 -c copy -f tee".split()
    return spawn("srt", [*words, "|".join(f"[f=mpegts:onfail=ignore]{it}" for it in urls)])


def ask_folders():
    """With no server running. Each folder is exported alone, and each pair together."""
    answers, pairs = {}, [["originA", "originB"], ["followA", "followB"]]
    pairs += [[f"serve{it}/streams/{name}" for it in "AB"] for name in MATCHES[:2]]
    for folder in ["file", *sum(pairs, [])]:
        answers[f"verify {folder}"] = BOX.run("verify", folder).returncode
        answers[f"export {folder}"] = exported(folder)
        if folder.startswith(("origin", "serve")):
            answers[f"raw {folder}"] = hashlib.sha256(BOX.run("export", folder, "--raw").stdout).hexdigest()
    for folders in [["file"], *pairs]:
        answers[f"export {folders}"] = exported(*folders)
        answers[f"log of {folders}"] = exported(*folders, "--rendition", "0")
    answers["second rendition of HLS"] = piped(path("followA"), path("followB"), "--input", "1")
    return answers | ask_bills()


def ask_bills():
    return {f"bill of {it.name}": bill(it) for it in (ORIGINS, SERVERS)}


def ask_origins():
    return {
        "link": Path(ORIGINS.data("A"), "link").read_text(),
        "leases": rewind(ORIGINS.url["B"])[0],
    }


def ask_servers(ticket):
    url, listed = SERVERS.url["B"], {it: SERVERS.stream(f"list {it}", "B") for it in MATCHES}
    fields = ("id", "link", "publish", "settings", "title", "state")
    return {name: {field: it[field] for field in fields} for name, it in listed.items()} | {
        "leases": rewind(f"{url}/free")[0],
        "hls": hls_replay(f"{url}/free/hls/master.m3u8")[0],
        "hls with a ticket": hls_replay(f"{url}/paid/hls/master.m3u8?ticket={ticket}")[0],
        "hls with none": get(f"{url}/paid/hls/master.m3u8")[0],
    }


def record_origins():
    start(ORIGINS), time.sleep(3)
    ORIGINS.publish(origins_input(), seconds=8, to="AB")
    backup = ORIGINS.publish(origins_input("-backup"), seconds=LENGTH, to="AB", name="backup")
    BOX.watch("origin-viewer", Path(ORIGINS.data("A"), "link").read_text().strip(), output=os.devnull)
    time.sleep(18), ORIGINS.kill("A"), time.sleep(4)
    ORIGINS.start("A", source=f"rtmp://{ORIGINS.ip['A']}:1935")
    backup.wait(), time.sleep(15)
    return ask_origins()


def record_servers():
    start(SERVERS), time.sleep(4)
    free, paid = SERVERS.stream("add free --title Derby"), SERVERS.stream("add paid --tickets --competition cup")
    SERVERS.stream("add later")
    ticket = SERVERS.stream("ticket --competition cup --valid 20000days")["ticket"]
    encoders = [send_by_srt(free, "clip", 8), SERVERS.publish(paid, seconds=LENGTH)]
    time.sleep(0.3), encoders.append(send_by_srt(free, "backup", LENGTH))
    BOX.watch("serve-viewer", free["link"], output=os.devnull)
    time.sleep(18), SERVERS.kill("A"), [it.wait() for it in encoders]
    SERVERS.stream("end free", "B"), SERVERS.stream("end paid", "B")
    SERVERS.start("A", f"--input srt://{SERVERS.ip['A']}:9000"), time.sleep(15)
    return ticket, ask_servers(ticket)


def record_followers():
    package(0, LENGTH, outage=range(5, 10)), start(FOLLOWERS)
    time.sleep(16), FOLLOWERS.kill("A"), time.sleep(14)


def record_file():
    sh("ffmpeg -v error -t 6 -i clip.ts -c copy short.ts")
    BOX.origin("file", *"--listen 127.0.0.1:7350 --cap 10Mbit --input short.ts".split())[0].wait()


def lost_by_recording_more(then):
    """The old video and the new are in one export."""
    start(FOLLOWERS)
    ORIGINS.publish(origins_input(), start=LATER - 2, seconds=6, to="AB").wait()
    wanted = {it: sorted({*then[f"export {[it + 'A', it + 'B']}"], *LATER_PICTURES}) for it in ("origin", "follow")}
    return differences(wanted, lambda: {it: exported(it + "A", it + "B") for it in wanted})


clip(36, kbit=40)
if os.environ.get("WRITE"):
    clip(36, "backup", kbit=25, gop=40)
    origins, (ticket, servers), *_ = together(record_origins, record_servers, record_followers, record_file)
    BOX.stop_all()
    folders = ask_folders()
    for name, it in (folders | origins | servers).items():
        print(name, spans(it) if isinstance(it, list) else it)
    Path(path("answers.json")).write_text(json.dumps([folders, origins, ticket, servers]))
    sh(f"tar -cJf {ARCHIVE} answers.json *.key file origin[AB] serve[AB] follow[AB]")
else:
    sh(f"tar --no-same-owner -xf {ARCHIVE}")
    folders, origins, ticket, servers = json.loads(Path(path("answers.json")).read_text())
    lost = differences(folders, ask_folders, seconds=0)
    start(ORIGINS), start(SERVERS)
    lost += differences(origins, ask_origins) + differences(servers, lambda: ask_servers(ticket))
    # The replays that were just played are added to the old bills.
    lost += [name for name, it in ask_bills().items() if it["played_bytes"] < folders[name]["played_bytes"]]
    package(LATER, LATER + 2)
    lost += lost_by_recording_more(folders)
    verdict(lost, f"{len(lost)} of {len(folders) + len(origins) + len(servers) + 4} answers differ {lost or ''}")
