"""Strangers who have the origin pass on signals that nobody wants."""

import asyncio
import contextlib
import os
import struct

from . import attack, require
from .browser import frames
from .channels import SIGNAL
from .gateway import Load
from .handshakes import Tab, ignoring_failures
from .tracker import COOKIE, PEER_REQUEST, UNCONNECTED, Caller

PASS_ON_AN_ANSWER = SIGNAL + b"\3"
LONGEST_TEXT = b"\x40" + b"a" * 64
LONGEST_DESCRIPTION = bytes(32) + LONGEST_TEXT * 2 + (LONGEST_TEXT + struct.pack(">H", 1)) * 4
# After its token and the cookie itself, a cookie's message says where the caller was seen.
SEEN_AT = 2 + 8 + 8
PATIENCE_S = 2


@attack(prefixes=100, cap_kbps=25_000)
def signals_in_others_names(target):
    "One address with no ticket sends 5,000 signals a second to 100 browsers in as many prefixes, whose WebSockets must carry them."
    load, victims, caller = Load(target), [], Caller(target)
    request = caller.request(PEER_REQUEST, b"\0")
    # Signals are taken only from an address that has returned a cookie.
    caller.udp.send(request)

    async def cookie_for(tab):
        tab.writer.write(frames([request]))
        while not (reply := await tab.receive()).startswith(UNCONNECTED + bytes([COOKIE])):
            load.seen["signals"] += reply.startswith(SIGNAL)
        return reply

    async def browser(number, source):
        await asyncio.sleep(0.04 * number)
        with contextlib.closing(await Tab.open(target, source)) as tab:
            # A tracker tells this address to whoever asks for parents.
            victims.append((await cookie_for(tab))[SEEN_AT:])
            while target.time_left() > 2 * PATIENCE_S:
                await asyncio.sleep(4)
                load.seen["requests"] += 1
                with ignoring_failures():
                    await asyncio.wait_for(cookie_for(tab), PATIENCE_S)
                    load.seen["answers"] += 1

    def send_signal():
        load.seen["sent"] += 1
        if len(victims) == len(target.addresses):
            caller.udp.send(PASS_ON_AN_ANSWER + victims[load.seen["sent"] % len(victims)] + os.urandom(8) + LONGEST_DESCRIPTION)

    for number, source in enumerate(target.addresses):
        load.start(lambda: browser(number, source))
    load.at_rate(5_000, send_signal)
    load.finish("signals")
    evidence = f"{load.seen['signals']} signals reached the browsers, and {load.seen['answers']} of their own {load.seen['requests']} requests were answered"
    require(load.seen["answers"] >= 0.99 * load.seen["requests"], evidence)
    return evidence
