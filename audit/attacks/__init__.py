"""Attacks on a live broadcast. Each is a function in a module of this package:

    @attack()
    def name(target):
        "What it does, in a line."
        ...
        understood(replies > 0, "the origin answered none")
        return f"{replies} replies"

It runs in a process of its own, on the attacker's host, and returns by `target.ends`. Meanwhile
`trial.py` checks what must hold under every attack, among them the cap on the wire.
"""

import importlib
import pkgutil
import time
from dataclasses import dataclass
from typing import Callable


class Stale(Exception):
    """The target did not understand the attack, so surviving it proves nothing."""


class Broken(Exception):
    """The attack did harm that only the attacker can see."""


def understood(condition, complaint):
    """Every attack must call this, with evidence that it reached the code that it is aimed at."""
    understood.was_called = True
    if not condition:
        raise Stale(complaint)


def require(condition, complaint):
    if not condition:
        raise Broken(complaint)


def set_cap(folder, kbps):
    """Writes the configuration of the origin in this trial's `folder`, which it follows on air."""
    (folder / "origin.toml").write_text(f'[origin]\ncap = "{kbps}kbit"\n')


@dataclass
class Target:
    program: str
    data: str  # The origin's folder.
    link: str  # With no ticket.
    origin: tuple  # Address and port, for both UDP and TCP.
    dashboard: tuple
    viewers: list  # Their UDP addresses.
    source: str  # The address of the host that the attack runs on.
    ends: float
    addresses: list  # More addresses of the attacker's, each in a prefix of its own.
    edge: tuple  # Address and port. Something listens there only if the attack asks for an edge.
    relay: tuple  # Likewise.

    @property
    def lab(self):
        return f"{self.program}-lab"

    def time_left(self):
        return max(0, self.ends - time.time())


@dataclass
class Attack:
    run: Callable
    paid: bool = True  # Viewers need tickets, and the attacker has none.
    origin_flags: tuple = ()
    viewer_flags: tuple = ()
    on_viewer: bool = False  # It runs on the first viewer's host, as a web page there would.
    reconnect_s: float = None  # The input is an encoder, which reconnects this far into the attack.
    encoder: str = "rtmp"  # Or "srt".
    spares_joins: bool = True  # A browser from another prefix must still be served promptly.
    prefixes: int = 0  # How many more addresses the attacker has.
    edge_kbps: int = None  # The budget of an nginx edge, on which some more viewers live, since their UDP is blocked.
    is_refused_by_edge: bool = False  # nginx is meant to refuse the attacker requests for real objects.
    offices: int = 0  # With no edge, this many more viewers have no UDP, and live on the origin's own port.
    neighbour: bool = False  # The last of the attacker's addresses is in the first such viewer's prefix.
    proxy: Callable = None  # Returns the configuration of an nginx on the origin's machine.
    outage_s: tuple = None  # The encoder is away between these times into the attack.
    clock_error_s: int = 0  # The origin's wall clock is this fast, until the attack calls `clock.set_error`.
    standby: bool = False  # There is one, and it must not take over.
    relay_kbps: int = None  # The cap of a relay, if there is one.
    other_kbps: tuple = ()  # Further renditions.
    cap_kbps: int = 12_000
    viewers: int = 24
    uplinks_kbps: tuple = (500, 20_000)  # The viewers' are spread between these, on a log scale.


ATTACKS = {}


def attack(**options):
    def register(function):
        ATTACKS[function.__name__] = Attack(function, **options)
        return function

    return register


def load():
    for module in pkgutil.iter_modules(__path__):
        importlib.import_module(f"{__name__}.{module.name}")
    return ATTACKS
