"""One attack on one short broadcast, and the checks that apply to every attack.

Addresses are from 198.18.0.0/15, which is set aside for tests. Swarmcast rations no private ones.
"""

import contextlib
import dataclasses
import glob
import json
import os
import random
import resource
import subprocess
import sys
import time
from pathlib import Path

import network
from actors import Encoder, Viewer, film, in_background, write_all
from checks import SHARE, within_limit

from . import Broken, Stale, Target, browser, clock, load, nginx, plays, rtmp, set_cap, srt, understood

JOINS_S, BEGINS_S, ATTACK_S, LENGTH_S = 4.8, 10, 25, 39
PORT, DASHBOARD_PORT, EDGE_PORT = 7350, 7390, 8080
VIEWERS_WITHOUT_UDP = 4
# What deploy/kubernetes requests for a server.
MAX_MEMORY_MB = 256
MAX_CORES = 0.5
MAX_RECONNECT_S = 3
MAX_RESUME_S = 5
INIT_BYTES = 2048
# An origin with a working nft has the kernel limit its replies, which would hide a fault in its own defences.
NO_KERNEL_LIMIT = "env", f"PATH={Path(__file__).resolve().parent.parent}/failing-nft:{os.environ['PATH']}"
NETWORK = "198.18"
ORIGIN, ATTACKER, BROWSER, FIRST_VIEWER, RELAY, STANDBY, EDGE = 1, 2, 3, 4, 198, 199, 200

# The attacker and the browser lose nothing, so that what they measure is the origin's doing. Nor do the edge and the relay.
RULES = f"""
table ip audit {{
  chain forward {{
    type filter hook forward priority 0;
    iifname {{ port{ATTACKER}, port{BROWSER}, port{EDGE}, port{RELAY} }} accept
    oifname {{ port{ATTACKER}, port{BROWSER}, port{EDGE}, port{RELAY} }} accept
    numgen random mod 100 < {network.LOSS_PERCENT} drop
  }}
}}
"""


def command(function, *arguments):
    """Calls a function of this module in a new process, which prints its result as JSON."""
    script = f"""import json, sys; sys.path.insert(0, {str(Path(__file__).parent.parent)!r})
from attacks import trial; print(json.dumps(trial.{function}(*json.loads(sys.argv[1]))))"""
    return [sys.executable, "-B", "-c", script, json.dumps(arguments)]


def spread(count, least, most):
    rates = [round(least * (most / least) ** ((number + 0.5) / count)) for number in range(count)]
    return random.Random(1).sample(rates, count)


def target_from(fields):
    target = Target(**fields)
    target.origin, target.dashboard, target.edge = tuple(target.origin), tuple(target.dashboard), tuple(target.edge)
    target.relay, target.viewers = tuple(target.relay), [tuple(it) for it in target.viewers]
    return target


def run_attack(name, fields):
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    understood.was_called = False
    try:
        evidence = load()[name].run(target_from(fields))
    except Stale as complaint:
        return "STALE", str(complaint)
    except Broken as complaint:
        return "BROKEN", str(complaint)
    return ("kept", evidence) if understood.was_called else ("STALE", "it never checks that it was understood")


def run_browser(fields):
    return browser.keep_joining(target_from(fields))


def start_origin(program, host, cache, folder, attack):
    browser.write_page(folder / "page")
    set_cap(folder, attack.cap_kbps)
    flags = ["--data", folder / "data", "--config", folder / "origin.toml"]
    flags += ["--advertise", host.address] if attack.proxy else ["--listen", f"{host.address}:{PORT}"]
    flags += ["--page", folder / "page", "--dashboard", f"{host.address}:{DASHBOARD_PORT}"]
    flags += ["--dashboard-token", os.urandom(16).hex(), *["--require-tickets"] * attack.paid, *attack.origin_flags]
    if attack.reconnect_s:
        flags += ["--input", input_url(host, attack), "--end-after", str(MAX_RECONNECT_S)]
        flags += ["--trust-input-network"] * (attack.encoder == "rtmp")
    if attack.edge_kbps:
        flags += ["--edge", f"http://{cache.address}:{EDGE_PORT}", "--edge-budget", f"{attack.edge_kbps}kbit"]
    flags += ["--input", "-"] * bool(attack.other_kbps)
    for kbps in attack.other_kbps:
        (folder / f"{kbps}.ts").write_bytes(film(LENGTH_S, kbps))
        flags += ["--input", folder / f"{kbps}.ts"]
    flags += ["--standby", f"{NETWORK}.{STANDBY}.2:{PORT}"] * attack.standby
    return launch(program, host, flags, folder / "said", clock.environment(folder, attack.clock_error_s))


def start_standby(program, studio, folder, attack):
    host = network.Host(STANDBY, network=NETWORK)
    flags = ["--data", folder / "standby", "--key", folder / "data/key", "--listen", f"{host.address}:{PORT}"]
    flags += ["--cap", f"{attack.cap_kbps}kbit", "--standby-for", f"{studio.address}:{PORT}", *["--require-tickets"] * attack.paid]
    return launch(program, host, flags, folder / "standby-said")


def start_relay(program, folder, cap_kbps):
    host, link = network.Host(RELAY, network=NETWORK), network.run(program, "ticket", "--data", folder / "data", "--relay").strip()
    relay = [program, "relay", link, "--cap", f"{cap_kbps}kbit", "--listen", f"{host.address}:{PORT}"]
    subprocess.Popen([*host.enter, *relay], stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=open(folder / "relay-said", "w"), start_new_session=True)


class Tee(list):
    """Pipes that are all given the same input, except between the times in `outage`."""

    outage = (0, 0)

    def write(self, data):
        if not self.outage[0] < time.time() < self.outage[1]:
            for pipe in self:
                write_all(pipe, data)
        return len(data)

    def close(self):
        for pipe in self:
            pipe.close()


def launch(program, host, flags, said, environment=None):
    origin = subprocess.Popen(
        [*host.enter, *NO_KERNEL_LIMIT, program, "origin", *flags],
        stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, stderr=open(said, "w"), bufsize=0, env=environment, start_new_session=True,
    )
    while "Watch with" not in said.read_text():
        assert origin.poll() is None, "the origin did not start"
        time.sleep(0.02)
    return origin


def input_url(studio, attack):
    return f"{attack.encoder}://{studio.address}:{rtmp.RTMP_PORT if attack.encoder == 'rtmp' else srt.SRT_PORT}"


def publish(host, studio, folder, attack):
    """Sends the tape with one encoder up to the time of the reconnection, and another from there."""
    url, key, reconnect_s = input_url(studio, attack), (folder / "data/input-key").read_text().strip(), BEGINS_S + attack.reconnect_s
    output = f"-f flv {url}/live/{key}" if attack.encoder == "rtmp" else f"-f mpegts {url}?passphrase={key}"
    for part in f"-t {reconnect_s}", f"-ss {reconnect_s}":
        ffmpeg = f"ffmpeg -nostdin -v error -re {part} -i {folder.parent / 'tape'} -c copy {output}"
        subprocess.run([*host.enter, *ffmpeg.split()], stderr=open(folder / "encoder", "a"))


def longest_pause(viewers, start, end):
    """The longest time in which no viewer played anything."""
    times = sorted([start, end, *(at for viewer in viewers for at, _ in viewer.reads if start < at < end)])
    return max(later - earlier for earlier, later in zip(times, times[1:]))


def processor_seconds(process):
    fields = Path(f"/proc/{process.pid}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def seconds_starved(viewers):
    """For how long their threads have been ready to run, and have had no processor."""
    total = 0
    for file in (file for it in viewers for file in glob.glob(f"/proc/{it.process.pid}/task/*/schedstat")):
        with contextlib.suppress(OSError):  # The thread has ended.
            total += int(Path(file).read_text().split()[1]) / 1e9
    return total


def peak_memory_mb(process):
    words = Path(f"/proc/{process.pid}/status").read_text().split()
    return int(words[words.index("VmHWM:") + 1]) // 1024


def share_played(viewers, tape, attacked_at):
    """Of all that followed each viewer's first byte, or the attack's start if that came sooner."""
    played = due = 0
    for viewer in viewers:
        output = b"".join(chunk for _, chunk in viewer.reads)
        # CMAF begins with an initialisation segment, which is at the very start of the tape.
        first = tape.find(output[INIT_BYTES : INIT_BYTES + 4096]) - INIT_BYTES if output else attacked_at
        played, due = played + len(output), due + len(tape) - min(max(first, 0), attacked_at)
    return played / due


def share_not_skipped(viewers, since):
    """By the viewers' own events, since what they put out is of several tapes."""
    events = [json.loads(line) for viewer in viewers for line in (viewer.folder / "events").read_text().splitlines()]
    kinds = [it["event"] for it in events if it["unix_ms"] >= since * 1000]
    have_ended = all("has ended" in (viewer.folder / "said").read_text() for viewer in viewers)
    return have_ended * kinds.count("played") / max(1, kinds.count("played") + kinds.count("skipped") + kinds.count("late"))


def main(name, program, folder):
    attack, tape, folder = load()[name], (Path(folder) / "tape").read_bytes(), Path(folder) / name
    folder.mkdir()
    network.start_routing(RULES)
    studio, attacker, visitor, cache = (network.Host(it, network=NETWORK) for it in (ORIGIN, ATTACKER, BROWSER, EDGE))
    addresses = [attacker.add_address(f"198.19.{number}.2") for number in range(attack.prefixes)]
    uplinks = spread(attack.viewers, *attack.uplinks_kbps)
    homes = [network.Host(number, kbps, NETWORK) for number, kbps in enumerate(uplinks, FIRST_VIEWER)]
    offices = [network.Host(EDGE + 1 + it, network=NETWORK) for it in range(VIEWERS_WITHOUT_UDP if attack.edge_kbps else attack.offices)]
    if attack.neighbour:
        addresses.append(attacker.add_address(f"{NETWORK}.{offices[0].number}.3"))
    for office in offices:
        network.run("nft", f"insert rule ip audit forward iifname {office.port} meta l4proto udp drop")
    tap = studio.tap(folder / "origin.tap")
    origin, encoder = start_origin(program, studio, cache, folder, attack), Encoder(tape)
    if attack.edge_kbps:
        nginx.start(cache, folder / "nginx", (folder / "data/edge-nginx.conf").read_text())
    if attack.proxy:
        nginx.start(studio, folder / "proxy", attack.proxy())
    link = (folder / "data/link").read_text().strip()
    ticket = [program, "ticket", "--data", folder / "data", "--valid", "1h"]
    links = [network.run(*ticket).strip() if attack.paid else link for _ in offices + homes]

    if attack.relay_kbps:
        start_relay(program, folder, attack.relay_kbps)
    origins = [origin, start_standby(program, studio, folder, attack)] if attack.standby else [origin]
    encoder.pipe, began = Tee(it.stdin for it in origins), time.time()
    if attack.reconnect_s:
        camera = in_background(lambda: publish(visitor, studio, folder, attack))
    else:
        camera = in_background(lambda: encoder.roll(began))
    viewers, flags = [], ["--no-port-mapping", "--format", "mp4", "--listen", f"0.0.0.0:{PORT}", *attack.viewer_flags]
    for home, own_link in zip(offices + homes, links):
        viewers.append(Viewer(program, home, own_link, folder / f"viewer{len(viewers)}", "regular", flags))
        time.sleep(JOINS_S / len(links))
    time.sleep(max(0, began + BEGINS_S - time.time()))

    source, used = homes[0] if attack.on_viewer else attacker, processor_seconds(origin)
    attacked_at = encoder.frames[-1][0] if encoder.frames else None
    target = dataclasses.asdict(Target(
        program, str(folder / "data"), link, (studio.address, PORT), (studio.address, DASHBOARD_PORT),
        [(home.address, PORT) for home in homes], source.address, time.time() + ATTACK_S, addresses,
        (cache.address, EDGE_PORT), (f"{NETWORK}.{RELAY}.2", PORT),
    ))
    if attack.outage_s:
        encoder.pipe.outage = [target["ends"] - ATTACK_S + it for it in attack.outage_s]
    calls = (source, command("run_attack", name, target)), (visitor, command("run_browser", target))
    jobs = [subprocess.Popen([*host.enter, *call], stdout=subprocess.PIPE, start_new_session=True) for host, call in calls]
    starved_before = seconds_starved(viewers)
    time.sleep(ATTACK_S)
    starved = (seconds_starved(viewers) - starved_before) / len(viewers) / ATTACK_S
    if origin.poll() is not None:
        return "BROKEN", "the origin died"
    cores, memory_mb = (processor_seconds(origin) - used) / ATTACK_S, peak_memory_mb(origin)
    (verdict, evidence), joins = (json.loads(job.communicate(timeout=30)[0]) for job in jobs)

    camera.join(30)
    deadline = time.time() + 10
    for viewer in viewers:
        viewer.player.join(max(0, deadline - time.time()))
    tap.terminate()
    tap.wait()
    if attack.reconnect_s:
        # It has been remuxed, so what was due is what the origin recorded.
        tape = subprocess.run([program, "export", "--rendition", "0", "--format", "mp4", folder / "data"], capture_output=True, check=True).stdout
        attacked_at = len(tape) * BEGINS_S // LENGTH_S
    played = share_played(viewers[len(offices) :], tape, attacked_at)
    if attack.other_kbps:
        played = share_not_skipped(viewers, target["ends"] - ATTACK_S)
    if attack.outage_s:
        played = share_not_skipped(viewers, encoder.pipe.outage[1] + MAX_RESUME_S)
    checks = [
        within_limit(json.loads((folder / "origin.tap").read_text()), attack.cap_kbps),
        *plays.check(viewers, folder, encoder),
        (played >= SHARE, f"viewers played {played:.2%}, and waited for a processor {starved:.0%} of the time"),
        (cores <= MAX_CORES and memory_mb <= MAX_MEMORY_MB, f"the origin used {cores:.2f} cores and {memory_mb} MB"),
        (joins[0] or not attack.spares_joins, joins[1]),
    ]
    if attack.standby:
        takeovers = (folder / "standby-said").read_text().count("now broadcasting")
        checks.append((takeovers == 0, f"the standby took over {takeovers} times"))
    if attack.outage_s:
        back = encoder.pipe.outage[1]
        wait = max(min((at - back for at, _ in viewer.reads if at > back), default=float("inf")) for viewer in viewers)
        checks.append((wait <= MAX_RESUME_S, f"all played again within {wait:.1f} s of the encoder's return"))
    elif offices:
        cut_off, since = viewers[: len(offices)], target["ends"] - ATTACK_S
        played = share_not_skipped(cut_off, since) if attack.other_kbps else share_played(cut_off, tape, attacked_at)
        checks.append((played >= SHARE, f"those with no UDP played {played:.2%}"))
    if attack.edge_kbps and not attack.is_refused_by_edge:
        refused = nginx.refusals(folder / "nginx")
        checks.append((refused == 0, f"nginx refused {refused} of their requests"))
    if attack.reconnect_s:
        pause = longest_pause(viewers, target["ends"] - ATTACK_S, target["ends"])
        checks.append((pause <= MAX_RECONNECT_S, f"the encoder's reconnection paused the stream for {pause:.1f} s"))
    if not all(held for held, _ in checks):
        verdict = "BROKEN" if verdict == "kept" else verdict
    return verdict, "".join([evidence, *(f"\n         {'' if held else 'NOT HELD: '}{text}" for held, text in checks)])
