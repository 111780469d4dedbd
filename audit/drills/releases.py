"""This release meets 0.4, with which it has no version of the protocol in common."""

from attacks import require, understood

from . import drill
from .site import Site, within

PATIENCE_S = 10


def turn_away(site: Site, broadcaster: str, viewer: str, advice: str) -> float:
    """Has viewers of one program call another's origin, with UDP and without. Returns how soon both had given up."""
    site.program = broadcaster
    origin = site.origin(site.host())
    site.encoder(site.host(), origin)
    link = origin.read("link")
    control = site.viewer(link)
    understood(within(20, control.plays) is not None, "a viewer of the origin's own release did not play")

    watch = viewer, "watch", link, "--no-port-mapping", "--output", "/dev/null"
    callers = [site.start(site.host(), *watch, *flags) for flags in ([], ["--peers", "none"])]
    took = within(PATIENCE_S, lambda: all(it.process.poll() is not None for it in callers))
    for caller in callers:
        is_told = caller.process.poll() not in (None, 0) and advice in caller.said()
        require(is_told, f"one that should have ended with '{advice}' said: {caller.said()[-300:]}")
    return float(took or 0)


@drill
def old_release(site: Site) -> str:
    "Viewers of 0.4 call an origin of this release, and the other way round. Each must be told who has to upgrade."
    new, old = site.program, site.old_program
    old_s = turn_away(site, new, old, "please upgrade")
    new_s = turn_away(site, old, new, "ask the broadcaster to upgrade")
    return f"viewers of 0.4 were told to upgrade in {old_s:.1f} s, and ours that the origin must in {new_s:.1f} s"
