"""Sets up a broadcast with release 0.4, 0.5, 0.6 or 0.7, by its own documents, and then upgrades it by the changelog.

    upgrade.py NEW_PROGRAM OLD_TREE

`make upgrade-test` builds both and runs this. It is a paid broadcast with a ladder, a standby, an edge, a relay and a
tracker, and a second one beside an HLS service. The sites' code is cut out of the old tree's documents.
From 0.5 it has televisions too, and a `swarmcast serve` behind the shipped proxy, which from 0.6 is taken back.
"""

import base64
import json
import re
import shutil
import sys
import time
from pathlib import Path

from stage import ENCODER, ROOT, conclude, expect, expect_app_plays, expect_page_plays, rig, tab

OLD_TREE = Path(sys.argv[2]).resolve()
OLD, NEW, WORK = str(OLD_TREE / "target/release/swarmcast"), rig.BINARY, Path(rig.WORK)
HOSTS = {name: f"11.{nth}.0.1" for nth, name in enumerate("live standby edge tracker relay site swarm day".split(), 1)}
RELEASE = json.loads((OLD_TREE / "web/package.json").read_text())["version"]
IS_FROM_0_4 = RELEASE.startswith("0.4.")
SPEAKS_OUR_PROTOCOL = RELEASE.startswith("0.7.")
sh, said, wait_for = rig.sh, rig.said, rig.wait_for


def certify():
    """Pebble serves the origins. One more certificate, which all trust, stands for those that certbot would get."""
    rig.names(ca="11.9.0.1", **HOSTS)
    rig.Pebble()
    sh(
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=edge.test"
        " -addext subjectAltName=DNS:edge.test,DNS:tracker.test,DNS:site.test,DNS:day.test"
        " -addext basicConstraints=CA:FALSE -keyout privkey.pem -out fullchain.pem && cat fullchain.pem >> trusted.crt"
        " && openssl genpkey -algorithm ed25519 -out shop.key && openssl pkey -in shop.key -pubout -out shop.pem"
    )


def configure(name, partner):
    """The guide's settings, in the file that the old program prints, which has all of its defaults."""
    settings = f"""[origin]
domain = "{name}.test"
listen = "{HOSTS[name]}:443"
acme-directory = "{rig.Pebble.FLAGS[1]}"
cap = "50Mbit"
input = "{"rtmp" if IS_FROM_0_4 else "rtmps"}://{HOSTS[name]}:1935"
ladder = ["360p:700kbit", "180p:300kbit"]
edge = "https://edge.test"
edge-budget = "500Mbit"
require-tickets = true
ticket-issuer = ["shop.pem"]
tracker = ["tracker.test:7351"]
hls = {"false" if IS_FROM_0_4 else "true"}
{partner}
"""
    defaults = re.sub("(?m)^(input|require-tickets|hls) = .*", "", rig.run("config").stdout)
    (WORK / f"{name}.toml").write_text(defaults.replace("\n[origin]\n", f"\n{settings}"))


def nginx(name, servers):
    temporary = "".join(f"{it}_temp_path {name}-{it};" for it in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    head = f"daemon off; user root; pid {name}.pid; error_log stderr; events {{}}"
    http = f"access_log {name}.log; include /etc/nginx/mime.types; {temporary}\n{servers}\n"
    (WORK / f"{name}.conf").write_text(f"{head} http {{ {http} }}")
    return rig.spawn(name, ["nginx", "-e", "stderr", "-p", WORK, "-c", f"{name}.conf"])


def install(name, file):
    """The machines share one network and one disk here, so each nginx gets its own address and folder."""
    written = re.sub(r"listen \[::\]:443.*", "", file.read_text()).replace("listen 443", f"listen {HOSTS[name]}:443")
    return nginx(name, re.sub("/etc/letsencrypt/live/[a-z.]+|/var/(lib|log)/nginx", rig.WORK, written))


def install_edge():
    return install("edge", WORK / "live/edge-nginx.conf")


def install_proxy(tree):
    return install("day", tree / "deploy/nginx/proxy.conf")


def requests_at_edge():
    return rig.BOX.read("swarmcast.log").count("\n")


def start(name, words, *arguments):
    before = len(said(name))
    process = rig.spawn(name, [rig.BOX.program, *arguments])
    if not wait_for(lambda: words in said(name)[before:], 60):
        rig.failed(f"{name} did not start: {said(name)[before:]}")
    return process


def origin_command(name):
    return ["origin", "--config", f"{name}.toml", "--data", rig.path(name)]


BESIDE_HLS = f"origin --data swarm --cap 12Mbit --domain swarm.test --listen {HOSTS['swarm']}:443".split()
BESIDE_HLS += ["--input", "https://site.test/live/master.m3u8", *rig.Pebble.FLAGS]
TRACKER = f"tracker --config live.toml first-link --listen {HOSTS['tracker']}:7351".split()
TRACKER += "--tls-cert fullchain.pem --tls-key privkey.pem".split()
RELAY = f"relay --config live.toml relay-link --cap 100Mbit --listen {HOSTS['relay']}:7353".split()
RELAY += ["--metrics", "127.0.0.1:7393"]
RTMPS = ("rtmps", ":tls_verify=1:ca_file=trusted.crt")


def take_steps_of_0_5():
    BESIDE_HLS.append("--public-input")
    (WORK / "tracker-key").write_text(rig.run("tracker-key", "--data", "live").stdout)
    TRACKER.extend(["--key", "tracker-key"])


def publish(scheme, options="", queue=""):
    key = (WORK / "live/input-key").read_text().strip()
    outputs = "|".join(f"[f=flv{options}]{scheme}://{name}.test:1935/live/{key}" for name in ("live", "standby"))
    retry = "attempt_recovery=1:recover_any_error=1:recovery_wait_time=1:drop_pkts_on_overflow=1"
    return rig.spawn("encoder", [*ENCODER, "-f", "tee", "-use_fifo", "1", "-fifo_options", retry + queue, outputs])


def shop_ticket(link):
    def encoded(data):
        return base64.urlsafe_b64encode(data).decode().rstrip("=")

    claims = {"aud": re.search("//(.*)@", link)[1], "exp": int(time.time()) + 3 * 3600, "sub": "order-1"}
    body = ".".join(encoded(json.dumps(it).encode()) for it in ({"alg": "EdDSA", "typ": "JWT"}, claims))
    (WORK / "order").write_text(body)
    sh("openssl pkeyutl -sign -inkey shop.key -rawin -in order -out order.signature")
    return f"{link}&ticket={body}.{encoded((WORK / 'order.signature').read_bytes())}"


def example(document, language):
    return re.search(f"```{language}\n(.*?)```", (OLD_TREE / document).read_text(), re.S)[1]


def write_site(paid_link, hls_link):
    def linked(code, link):
        return re.sub("swarmcast://KEY@[a-z.]+:[0-9]+", link, code).replace("cdn.example.org", "site.test")

    page = example("web/README.md", "html")
    sources = {
        "library/index.html": page,
        "library/main.js": linked(example("web/README.md", "js"), paid_link),
        "loader/index.html": page,
        "loader/main.js": linked(example("docs/broadcaster/hls.md", "js"), hls_link) + "window.swarm = swarm;",
        "www/element.html": linked(example("docs/embedder/README.md", "html"), paid_link),
    }
    for name, text in sources.items():
        (WORK / name).parent.mkdir(exist_ok=True)
        (WORK / name).write_text(text)


def install_player(tree):
    """Builds the site with that tree's npm package."""
    modules = ROOT / "web/node_modules"
    sh(f"rm -rf node_modules www/player && mkdir -p node_modules/swarmcast && ln -s {modules}/hls.js node_modules")
    sh(f"tar xf $(npm pack --silent {tree}/web) --strip-components 1 -C node_modules/swarmcast")
    shutil.copytree(WORK / "node_modules/swarmcast/dist", WORK / "www/player")
    for name in ("library", "loader"):
        sh(f"{modules}/.bin/vite build {name} --target esnext --base ./ --outDir ../www/{name} --emptyOutDir")


def copy_page(folder, sold):
    """By the old guide's command. Returns the copy's address, with a ticket."""
    copy = re.search("curl --fail.*?'\n", (OLD_TREE / "docs/broadcaster/guide.md").read_text(), re.S)[0]
    sh(f"mkdir www/{folder} && cd www/{folder} && CURL_CA_BUNDLE=$SSL_CERT_FILE {copy.replace('example.org', 'test')}")
    return f"https://site.test/{folder}/#ticket=" + sold.partition("ticket=")[2]


def television_plays(ticket):
    address = f"https://edge.test/hls/master.m3u8?ticket={ticket}"
    digests = sh(f"timeout 30 ffmpeg -nostdin -v error -i '{address}' -map 0:v:0 -frames:v 100 -f framemd5 - || true")
    return len(re.findall("(?m)^0,", digests)) == 100


def expect_all_to_play(release, ticket, sold):
    page_ticket = "#ticket=" + ticket.partition("ticket=")[2]
    app = expect_app_plays(f"{release}: an app plays with the origin's ticket", ticket)
    before = requests_at_edge()
    on_edge = expect_app_plays(f"{release}: one with no peers plays with the shop's", sold, "--peers", "none")
    expect(f"{release}: it fetches from the edge", wait_for(lambda: requests_at_edge() > before + 15, 30), said("edge"))
    rig.stop(on_edge.process)
    is_ready = wait_for(lambda: rig.get("127.0.0.1:7393", "/readyz")[0] == 200, 30)
    expect(f"{release}: the relay has the stream", is_ready, said("relay"))
    status, findings = rig.check(sold)
    expect(f"{release}: the check passes", status == 0, rig.problems(findings))
    expect_page_plays(f"{release}: the origin's page plays", f"https://live.test/{page_ticket}")
    expect_page_plays(f"{release}: the script tag plays", "https://site.test/element.html")
    expect_page_plays(f"{release}: the npm library plays", "https://site.test/library/")
    expect_page_plays(
        f"{release}: hls.js takes from the swarm", "https://site.test/loader/", lambda it: it["fromSwarm"]
    )
    if not IS_FROM_0_4:
        plays = wait_for(lambda: television_plays(sold.partition("ticket=")[2]), 60)
        expect(f"{release}: a television plays from the edge", plays, said("edge")[-500:])
        expect(f"{release}: one with no ticket does not", not television_plays(""))
    return app


def export(folder, *flags):
    done = rig.BOX.run("export", folder, *flags)
    return done.stdout if done.returncode == 0 else b""


def pictures(video):
    """A digest of each decoded picture."""
    (WORK / "export.ts").write_bytes(video)
    lines = sh("ffmpeg -v error -i export.ts -map 0:v -fps_mode passthrough -f framemd5 - || true").splitlines()
    return [it.split()[-1] for it in lines if not it.startswith("#")]


def terminate(*processes):
    for process in processes:
        process.terminate()
    for process in processes:
        process.wait(30)


def serve(program, tree):
    rig.BOX.program = program
    flags = "--cap 20Mbit --listen 127.0.0.1:7350 --input rtmp://127.0.0.1:1936 --dashboard 127.0.0.1:7396"
    flags += f" --advertise day.test:443 --trusted-proxy 127.0.0.1 --page {tree}/web/dist"
    return start("serve", "Dashboard at", "serve", "--data", rig.path("day"), *flags.split())


def stream(*words):
    done = rig.run("stream", *words, "--data", "day", "--json")
    return json.loads(done.stdout) if done.returncode == 0 else rig.failed(done.stderr)


def record(name):
    """Sends a match 6 s more. Returns all the pictures in the folder that the server gives for it."""
    match = stream("list", name)
    sh(f"ffmpeg -nostdin -v error -re -t 6 -i clip.flv -c copy -f flv {match['publish']['main']}")
    time.sleep(2)
    return pictures(export(match["recording"]))


def expect_match_to_play(release, tree):
    proxy = install_proxy(tree)
    encoder = rig.spawn("encoder", [*ENCODER, "-f", "flv", stream("add", release)["publish"]["main"]])
    expect_page_plays(f"{release}: a match plays behind that release's proxy", f"https://day.test/{release}/")
    terminate(proxy, encoder)


def expect_longer(claim, earlier, now):
    is_whole = len(earlier) > 100 and now[: len(earlier)] == earlier and len(now) > len(earlier) + 100
    expect(claim, is_whole, f"{len(earlier)} pictures became {len(now)}")


def expect_matches_to_go_on():
    server = serve(OLD, OLD_TREE)
    expect_match_to_play("control", OLD_TREE)
    derby, first_half = stream("add", "derby"), record("derby")
    terminate(server)
    sh("chmod 600 day/link")
    server = serve(NEW, ROOT)
    expect_match_to_play("new", ROOT)
    now = stream("list", "derby")
    expect("a match keeps its addresses", all(now[it] == derby[it] for it in ("page", "link", "publish")), now)
    expect("the server's link stays private", (WORK / "day/link").stat().st_mode & 0o077 == 0)
    expect_longer("the match's recording goes on", first_half, record("derby"))
    stream("remove", derby["id"], "--delete-recording")
    expect("its id deletes it", wait_for(lambda: not Path(derby["recording"]).exists(), 30))
    terminate(server)


def expect_to_go_back():
    whole = pictures(export("live"))
    server = serve(NEW, ROOT)
    cup, first_half = stream("add", "cup"), record("cup")
    terminate(server)
    serve(OLD, OLD_TREE)
    expect(f"back on {RELEASE}, a new match keeps its link", stream("list", "cup")["link"] == cup["link"])
    expect_longer("and its recording goes on", first_half, record("cup"))
    expect("it exports what the new release recorded", pictures(export("live")) == whole)


# By the old release's documents.
rig.BOX.program = OLD
certify()
configure("live", 'standby = "standby.test:443"')
configure("standby", 'standby-for = "live.test:443"')
sh("mkdir -p www/live && mkdir -m 700 standby")
tls = f"ssl_certificate {WORK}/fullchain.pem; ssl_certificate_key {WORK}/privkey.pem;"
nginx("site", f"server {{ listen {HOSTS['site']}:443 ssl; {tls} root www; }}")
packaging = "-f hls -hls_time 2 -hls_flags delete_segments+temp_file -master_pl_name master.m3u8 www/live/video.m3u8"
rig.spawn("packager", [*ENCODER, *packaging.split()])
page = ["--page", OLD_TREE / "web/dist"]
servers = [start("live", "is valid until", *origin_command("live"), *page)]
sh("cp live/key live/input-key standby && cp live/link first-link")
if not IS_FROM_0_4:
    take_steps_of_0_5()
servers += [start("standby", "is valid until", *origin_command("standby"), *page)]
servers += [start("swarm", "is valid until", *BESIDE_HLS), install_edge()]
(WORK / "relay-link").write_text(rig.run(*"ticket --data live --relay --valid 2days".split()).stdout)
servers += [start("tracker", "", *TRACKER), start("relay", "", *RELAY)]
encoder = publish("rtmp") if IS_FROM_0_4 else publish(*RTMPS)
link = rig.BOX.read("first-link").strip()
ticket, sold = rig.run(*"ticket --data live --valid 3h".split()).stdout.strip(), shop_ticket(link)
write_site(ticket, rig.BOX.read("swarm/link").strip())
install_player(OLD_TREE)
old_app = expect_all_to_play("control", ticket, sold)
old_copy = copy_page("old-copy", sold)
tab("left open", "https://site.test/element.html")
wait_for(lambda: tab("left open")["frames"], 60)
terminate(*servers)
rig.stop(encoder)
recorded = [export("live", "--rendition", nth) for nth in "01"]
plain = recorded[0] if IS_FROM_0_4 else export("live")
if any(len(pictures(it)) < 250 for it in [*recorded, plain]):
    rig.failed("the old release recorded next to nothing")

rig.BOX.program = NEW
if IS_FROM_0_4:
    # Two settings need a step. Each must say so, and leave the folder alone.
    for command, step in [(origin_command("live"), "rtmps://"), (BESIDE_HLS, "--public-input")]:
        done = rig.run(*command)
        expect(f"with no step taken, an origin asks for {step}", done.returncode and step in done.stderr, done.stderr)
expect("each rendition exports as it did", [export("live", "--rendition", nth) for nth in "01"] == recorded)
expect("so does the plain command", export("live") == plain)

# By the changelog.
if IS_FROM_0_4:
    sh("sed -i 's|^input = \"rtmp:|input = \"rtmps:|' live.toml standby.toml")
    take_steps_of_0_5()
page = ["--page", ROOT / "web/dist"]
origins = {name: start(name, "Watch with", *origin_command(name), *page) for name in ("live", "standby")}
start("swarm", "Add to your page", *BESIDE_HLS)
start("tracker", "", *TRACKER)
start("relay", "", *RELAY)
shutil.rmtree(WORK / "swarmcast-playlists", ignore_errors=True)
install_edge()
publish(*RTMPS, ":queue_size=10000")
expect("the link is the same", rig.BOX.read("live/link").strip() == link, rig.BOX.read("live/link"))

rig.spawn("old-newcomer", [OLD, "watch", ticket, "--no-port-mapping", "--output", "/dev/null"])
tab("newly opened", "https://site.test/element.html")
tab("copied from the origin", old_copy)
for name in ("left open", "newly opened", "copied from the origin"):
    if SPEAKS_OUR_PROTOCOL:
        shown = tab(name).get("frames") or 0
        plays = wait_for(lambda name=name, shown=shown: (tab(name).get("frames") or 0) > shown + 50, 90)
        expect(f"an old page, {name}, plays", plays, tab(name))
    else:
        is_told = wait_for(lambda name=name: tab(name).get("state") == "version-too-old", 60)
        expect(f"an old page, {name}, is told to upgrade", is_told, tab(name))
    tab(name, "about:blank")
for name, which in [(old_app.name, "left running"), ("old-newcomer", "newly started")]:
    words, outcome = ("live,", "plays") if SPEAKS_OUR_PROTOCOL else ("upgrade", "is told to upgrade")
    before = len(said(name)) if SPEAKS_OUR_PROTOCOL else 0
    does = wait_for(lambda name=name, words=words, before=before: words in said(name)[before:].lower(), 60)
    expect(f"an old app, {which}, {outcome}", does, said(name)[-500:])

install_player(ROOT)
app = expect_all_to_play("new", ticket, sold)
expect("the tracker has joined", "The tracker tracker.test:7351 has joined" in said("live"), said("tracker"))
expect_page_plays("the edge's page plays", "https://edge.test/#ticket=" + sold.partition("ticket=")[2])
expect_page_plays("the old guide's copy of it plays", copy_page("copy", sold))
terminate(origins["live"])
stopped = time.time()
expect("the standby takes over", wait_for(lambda: len(app.plays(stopped + 8)) > 20, 60), said("standby")[-500:])

done = rig.run("verify", "live")
expect("the folder verifies", done.returncode == 0, done.stdout + done.stderr)
earlier = pictures(plain)
for flags in ([], ["--config", "live.toml"], ["standby"]):
    now = pictures(export("live", *flags))
    is_whole = now[: len(earlier)] == earlier and len(now) > len(earlier) + 250
    expect(f"export {flags} has the old run, and then the new", is_whole, f"{len(earlier)} pictures became {len(now)}")
if not IS_FROM_0_4:
    expect_matches_to_go_on()
if RELEASE.startswith(("0.6.", "0.7.")):
    expect_to_go_back()
conclude("the old release's settings, link, tickets, sites and recording all work")
