"""Someone who once read the encoder's SRT handshake presents it again."""

import socket
import struct
import types

from attacks import require, understood
from attacks.srt import CONCLUSION, INDUCTION, Caller

from . import drill
from .site import Origin, within

KEY = "the-input-key"
HANDSHAKE_BYTES = 64


def record_handshake(site, passphrase):
    """The options and the wrapped keys that a real encoder sends."""
    host = site.host()
    with socket.socket(type=socket.SOCK_DGRAM) as listener:
        listener.bind(("0.0.0.0", 0))
        listener.settimeout(15)
        with socket.socket(type=socket.SOCK_DGRAM) as probe:
            probe.connect((host.address, 9))
            url = f"srt://{probe.getsockname()[0]}:{listener.getsockname()[1]}?passphrase={passphrase}"
        encoder = site.start(host, *site.playback(), "-f", "mpegts", url)
        while True:
            packet, caller = listener.recvfrom(1500)
            kind, caller_id = struct.unpack_from(">iI", packet, 36)
            if kind == CONCLUSION:
                encoder.process.kill()
                return packet[HANDSHAKE_BYTES:]
            version_5 = struct.pack(">IIHH", caller_id, 5, 0, 0x4A17)
            listener.sendto(packet[:12] + version_5 + packet[24:36] + struct.pack(">iII", INDUCTION, caller_id, 1) + packet[48:], caller)


def is_accepted(origin, port, recorded):
    caller = Caller(types.SimpleNamespace(origin=(origin.host.address,)), port)
    answer = caller.ask(caller.conclusion(5, 3, recorded))
    understood(answer, "a handshake was not answered")
    return answer[0] == CONCLUSION


@drill
def replayed_srt_handshake(site):
    "A handshake that an origin has accepted is sent to its other input, to its standby, and to it again after a restart."
    first, second = site.host(), site.host()
    inputs = "--input-key", KEY, "--input", "srt://0.0.0.0:9001"
    origin = site.origin(first, *inputs, "--standby", f"{second.address}:7350", source="srt://0.0.0.0:9000")
    standby = site.origin(second, *inputs, "--standby-for", f"{first.address}:7350", source="srt://0.0.0.0:9000")
    recorded = record_handshake(site, KEY)
    understood(is_accepted(origin, 9000, recorded), "the handshake was not accepted the first time")
    accepted = {"its other input": is_accepted(origin, 9001, recorded), "the standby": is_accepted(standby, 9000, recorded)}

    origin.process.terminate()
    origin.process.wait()
    origin = Origin(first, origin.path, *origin.process.args[len(first.enter) :])
    understood(within(15, lambda: "Watch with" in origin.said()) is not None, "the origin did not start again")
    accepted["the restarted origin"] = is_accepted(origin, 9000, recorded)
    require(not any(accepted.values()), f"it was accepted by {', and '.join(name for name in accepted if accepted[name])}")

    understood(is_accepted(origin, 9000, record_handshake(site, KEY)), "the origin refuses a new handshake too")
    understood(is_accepted(standby, 9000, record_handshake(site, f"{KEY}-standby")), "the standby refuses its own passphrase")
    return "all three refused it, and both origins accepted a new one"
