"""Draws the broadcasts that everyday.py simulates. In each of them, everyone could be served.

A family is a list of changes to a plain broadcast. The order of the random draws is fixed, so that a
family and a seed name the same broadcast for good: add new draws only in a new family's `twists`.
"""
import math
import random
from dataclasses import dataclass
from typing import Callable, Sequence

DURATION_S = 180
BROWSER = {"transport": "webrtc"}
PHONE = BROWSER | dict(upload_kbps=[1000, 15000], access_ms=[15, 40], buffer_ms=[300, 1000], nat="symmetric", per_address=20)
OFFICE = BROWSER | dict(upload_kbps=[5000, 50000], nat="no_udp", per_address=20)


@dataclass
class Group:
    """A share of the audience. Its keys are the scenario's; one that is `at_home` also has those of the homes."""

    name: str
    share: float
    keys: dict
    at_home: bool = False


class Broadcast:
    """One drawn broadcast. Rates are in kbit/s."""

    def __init__(self, family, rng):
        self.rng = rng
        self.viewers = round(self.log_uniform(*family.viewers))
        self.rate = rng.choice([2000, 3500, 6000] if family.has_ladder else [800, 1500, 2000, 2000, 3500, 6000])
        self.renditions = [self.rate, self.rate // 2, self.rate // 4] if family.has_ladder else [self.rate]
        self.cap = self.small_cap = self.log_uniform(6, 20) * sum(self.renditions)
        self.budget = 0
        self.enough_for_all = (2 * self.viewers + 4) * self.rate
        self.expect = {"served": 0.99, "on_time": 0.99}
        self.origin = {}
        self.home = dict(upload_kbps=[2 * self.rate, 15 * self.rate], cross_traffic=0.3, nat="cone", ipv6=0.4)
        # `others` take their share out of the homes', and `attackers` come on top.
        self.others, self.attackers, self.relays = [], [], []
        if family.means:
            family.means(self)

        self.far_share, self.far_rtt_ms = rng.choice([0, 0.1, 0.4]), rng.choice([60, 110, 200])
        self.join_s = [10, 10 + rng.choice([20, 60, 90])]
        self.browser_share = rng.choice([1, 1, 0.8, 0.5])
        self.keyframe_every_s, self.swing = rng.choice([1, 2, 2, 2, 4]), rng.choice([0, 0.1, 0.21, 0.21])
        self.loss, self.loss_burst = rng.choice([0.002, 0.01, 0.02, 0.05]), rng.choice([1, 1, 2])
        self.campus_size, self.attacker_share = rng.choice([30, 100, 250]), rng.choice([0.1, 0.2])
        churn = dict(during_s=[20, DURATION_S], rate_per_min=rng.choice([0.02, 0.1]), back_after_s=[5, 20])
        self.faults = [{"kind": kind} | churn for kind in ("crash", "pause", "cut")]
        for twist in family.twists:
            twist(self)

    def log_uniform(self, low, high):
        return math.exp(self.rng.uniform(math.log(low), math.log(high)))

    def groups(self):
        home_share = 1 - sum(group.share for group in self.others)
        homes = [
            Group("tabs", home_share * self.browser_share, BROWSER, at_home=True),
            Group("apps", home_share * (1 - self.browser_share), {}, at_home=True),
        ]
        return [group for group in homes + self.others + self.attackers if self.size_of(group)]

    def size_of(self, group):
        return round(group.share * self.viewers)

    def scenario(self):
        """The text of its scenario file."""
        rtt = self.far_rtt_ms
        stream = dict(bitrate_kbps=self.renditions[0], renditions_kbps=self.renditions)
        tables = [
            ("[stream]", stream | dict(keyframe_every_s=self.keyframe_every_s, swing=self.swing)),
            ("[origin]", dict(cap_kbps=round(self.cap), region="near") | self.origin),
            ("[network]", dict(loss=self.loss, loss_burst=self.loss_burst, jitter_ms=8, regions=["near", "far"], rtt_ms=[[25, rtt], [rtt, 40]])),
        ]
        if self.budget:
            tables.append(("[edge]", dict(budget_kbps=round(self.budget))))
        for group in self.groups():
            keys = dict(name=group.name, count=self.size_of(group), join_s=self.join_s)
            keys |= dict(download_kbps=[5 * self.rate, 50 * self.rate], regions=dict(near=1 - self.far_share, far=self.far_share))
            tables.append(("[[viewers]]", keys | (self.home if group.at_home else {}) | group.keys))
        tables += [("[[relays]]", relays) for relays in self.relays]
        tables += [("[[faults]]", fault) for fault in self.faults]
        expectations = ", ".join(f"{key} >= {bound:.3f}" for key, bound in self.expect.items())
        lines = [f"# expect: {expectations}", f"duration_s = {DURATION_S}"]
        for heading, keys in tables:
            lines += ["", heading, *(f"{key} = {toml(value)}" for key, value in keys.items())]
        return "\n".join(lines) + "\n"


def toml(value):
    if isinstance(value, dict):
        return "{ " + ", ".join(f"{key} = {toml(item)}" for key, item in value.items()) + " }"
    return str(value).lower() if isinstance(value, bool) else repr(value).replace("'", '"')


# Where the means to serve everyone lie.


def add_viewers_with_no_path(cast):
    share = cast.rng.choice([0.05, 0.15, 0.3])
    cast.others += [Group("phones", share, dict(PHONE)), Group("offices", share, dict(OFFICE))]


def edge_covers_all(cast):
    add_viewers_with_no_path(cast)
    cast.budget = cast.enough_for_all


def cap_covers_all(cast):
    add_viewers_with_no_path(cast)
    cast.cap = cast.enough_for_all


def upload_covers_lowest(cast):
    mean = cast.rng.uniform(0.9, 1.4) * cast.rate
    cast.home["upload_kbps"] = [round(0.4 * mean), round(2 * mean)]
    cast.expect["quality"] = 0.4


def edge_covers_offices_at_lowest(cast):
    share = cast.rng.choice([0.3, 0.5])
    # One network gets at most a third of the budget, so even a small audience has several offices.
    per_address = min(OFFICE["per_address"], math.ceil(share * cast.viewers / 6))
    cast.others.append(Group("offices", share, OFFICE | dict(per_address=per_address)))
    cast.budget = (2.5 * share * cast.viewers + 10) * cast.renditions[-1]
    cast.origin["when_full"] = "soften"
    cast.expect["quality"] = 0.55


def cap_is_not_needed(cast):
    cast.cap = cast.enough_for_all
    cast.expect["offload"] = 1 - 20 / cast.viewers


def relays_cover_all(cast):
    count = cast.rng.choice([1, 2, 4])
    cast.home["upload_kbps"] = [round(0.3 * cast.rate), cast.rate]
    cast.relays.append(dict(name="relays", count=count, cap_kbps=round(cast.enough_for_all / count)))


# What makes a broadcast harder.


def share_prefixes(cast):
    cast.home["per_prefix"] = cast.campus_size


def add_black_holes(cast):
    cast.attackers.append(Group("holes", cast.attacker_share, BROWSER | dict(behaviour="blackhole"), at_home=True))


def slump(cast):
    cast.home["upload_kbps"] = [round(1.5 * cast.rate), 6 * cast.rate]
    cast.faults.append(dict(kind="throttle", during_s=[100, 110], share=0.8, factor=0.25, back_after_s=[30, 35]))
    cast.expect["quality"] = 0.65


def lose_the_origin(cast):
    at = round(cast.rng.uniform(40, 140), 1)
    cast.origin["standby"] = True
    cast.faults.append(dict(kind="origin_lost", during_s=[at, at]))


def lose_the_edge(cast):
    cast.budget = cast.enough_for_all
    cast.faults.append(dict(kind="edge_outage", during_s=[110, 110], back_after_s=[20, 30]))


def lose_the_best_uploaders(cast):
    cast.faults.append(dict(kind="crash", during_s=[110, 112], share=0.3, pick="top_uploaders"))


def space_keyframes_out(cast):
    cast.keyframe_every_s = cast.rng.choice([5, 6, 8])


def arrive_together(cast):
    cast.join_s = [10, 10 + cast.rng.choice([1, 3, 5])]


def add_thin_downlinks(cast):
    keys = dict(download_kbps=[round(2.5 * cast.renditions[-1]), round(1.5 * cast.rate)])
    cast.others.append(Group("thin", cast.rng.choice([0.1, 0.3]), BROWSER | keys, at_home=True))
    cast.expect["quality"] = 0.65


def add_thin_uplinks(cast):
    keys = dict(upload_kbps=[round(0.15 * cast.rate), round(0.4 * cast.rate)])
    cast.others.append(Group("thin", cast.rng.choice([0.1, 0.3]), BROWSER | keys, at_home=True))


def add_freeloaders(cast):
    cast.others.append(Group("takers", cast.rng.choice([0.3, 0.5]), BROWSER | dict(behaviour="freeload"), at_home=True))


def fall_back_on_channels(cast):
    cast.others.append(Group("channels", cast.rng.choice([0.2, 0.5, 1]), dict(transport="webrtc_channel"), at_home=True))


def gather_in_buildings(cast):
    cast.home |= dict(per_address=cast.rng.choice([10, 50, 400]), lan=True, ipv6=0)


def add_liars_among_the_honest(cast):
    behaviour = cast.rng.choice(["blackhole", "lie_capacity", "lie_feedback", "lie_random", "squat"])
    keys = dict(among="tabs", behaviour=behaviour, upload_kbps=[2 * cast.rate, 15 * cast.rate], ipv6=0.4)
    cast.attackers.append(Group("liars", 0.05, keys))


def add_slanderers(cast):
    behaviour = cast.rng.choice(["slander", "collude", "blackhole_sly"])
    cast.attackers.append(Group("liars", 0.1, BROWSER | dict(behaviour=behaviour), at_home=True))


def fill_each_office(cast):
    cast.others[0].keys["per_address"] = OFFICE["per_address"]


def compete_with_tcp(cast):
    cast.home |= dict(tcp_up=0.15, tcp_down=0.15)


# What a witness takes away.


def set_back(**values):
    return lambda cast: vars(cast).update(values)


def a_prefix_each(cast):
    del cast.home["per_prefix"]


def no_attackers(cast):
    cast.attackers = []


def homes_only(cast):
    cast.others = []


def no_last_fault(cast):
    cast.faults.pop()


def only_the_lowest(cast):
    cast.renditions = cast.renditions[-1:]
    cast.origin.pop("when_full", None)


def an_address_each(cast):
    cast.others[0].keys["per_address"] = 1


def budget_in_place_of_cap(cast):
    cast.cap, cast.budget = cast.small_cap, cast.enough_for_all


def a_small_cap(cast):
    cast.cap = 7 * cast.rate


def upload_in_place_of_relays(cast):
    cast.home["upload_kbps"], cast.relays = [2 * cast.rate, 15 * cast.rate], []


def no_buildings(cast):
    cast.home |= dict(per_address=1, lan=False)


def no_tcp(cast):
    cast.home |= dict(tcp_up=0, tcp_down=0)


Change = Callable[[Broadcast], None]


@dataclass
class Family:
    """A kind of broadcast. Its witness is the same one, made easier in a way that should not matter."""

    about: str
    means: Change = None
    twists: Sequence[Change] = ()
    witness: Sequence[Change] = ()
    has_ladder: bool = False
    viewers: tuple = (4, 400)
    # The family whose random draws it shares.
    drawn_as: str = None


LADDER = dict(has_ladder=True, viewers=(40, 400))

BASIC = {
    "swarm": Family("A small cap, and ample upload in the homes"),
    "campus": Family("Up to 250 viewers share a /24", twists=[share_prefixes], witness=[a_prefix_each]),
    "holes": Family("Up to a fifth more promise data and send none", twists=[add_black_holes], witness=[no_attackers]),
    "edge": Family("Many have no path, and the edge's budget covers everyone twice", edge_covers_all),
    "origin": Family("The same, but it is the cap that covers them", cap_covers_all, witness=[budget_in_place_of_cap]),
    "ladder": Family("Upload falls short of the top rendition, not of the lowest", upload_covers_lowest, witness=[only_the_lowest], **LADDER),
    "slump": Family("Most uplinks fall to a quarter for a while", twists=[slump], witness=[only_the_lowest], **LADDER),
    "budget": Family("Offices fit in the edge's budget only at a low rendition", edge_covers_offices_at_lowest, witness=[only_the_lowest, an_address_each], **LADDER),
    "idle": Family("A cap that could feed everyone, and need not", cap_is_not_needed, witness=[a_small_cap], viewers=(40, 400)),
}

FURTHER = {
    "campus-ladder": Family("`ladder` on a campus", upload_covers_lowest, [share_prefixes], [a_prefix_each, only_the_lowest], **LADDER),
    "campus-origin": Family("`origin` on a campus", cap_covers_all, [share_prefixes], [a_prefix_each, budget_in_place_of_cap]),
    "campus-holes": Family("A campus, and black holes on another", None, [share_prefixes, add_black_holes], [a_prefix_each, no_attackers]),
    "holes-edge": Family("`edge` with black holes", edge_covers_all, [add_black_holes], [no_attackers]),
    "holes-ladder": Family("`ladder` with black holes", upload_covers_lowest, [add_black_holes], [no_attackers, only_the_lowest], **LADDER),
    "holes-idle": Family("`idle` with black holes", cap_is_not_needed, [add_black_holes], [no_attackers, a_small_cap], viewers=(40, 400)),
    "slump-edge": Family("`slump` with an edge that covers everyone", edge_covers_all, [slump], [only_the_lowest], **LADDER),
    "relays": Family("Upload is short, and relays cover everyone twice", relays_cover_all, witness=[upload_in_place_of_relays]),
    "standby": Family("The origin is lost, and a standby takes over", twists=[lose_the_origin], witness=[no_last_fault]),
    "standby-edge": Family("The same in `edge`", edge_covers_all, [lose_the_origin], [no_last_fault]),
    "outage": Family("The edge fails, and the cap covers everyone twice", cap_covers_all, [lose_the_edge], [no_last_fault]),
    "exodus": Family("The best 30% of uploaders crash together", twists=[lose_the_best_uploaders], witness=[no_last_fault], viewers=(10, 400)),
    "crowd": Family("400 to 2,000 viewers", viewers=(400, 2000)),
    "rush": Family("Everyone arrives within 1 to 5 s", twists=[arrive_together], witness=[set_back(join_s=[10, 70])]),
    "keyframes": Family("Keyframes are 5 to 8 s apart", twists=[space_keyframes_out], witness=[set_back(keyframe_every_s=2)]),
    "downlinks": Family("Some downlinks carry only a lower rendition", twists=[add_thin_downlinks], witness=[only_the_lowest], **LADDER),
    "uplinks": Family("Some uplinks carry little but requests", twists=[add_thin_uplinks], witness=[homes_only], viewers=(10, 400)),
    "takers": Family("Up to half upload nothing", twists=[add_freeloaders], witness=[homes_only], viewers=(10, 400)),
    "fallback": Family("Some or all browsers have only data channels", twists=[fall_back_on_channels], witness=[homes_only]),
    "buildings": Family("Up to 400 share an address and a LAN", twists=[gather_in_buildings], witness=[no_buildings]),
    "insiders": Family("Liars share a campus with the honest", None, [share_prefixes, add_liars_among_the_honest], [no_attackers], viewers=(20, 400)),
    "slander": Family("A tenth more lie in delivery reports, or evade them", twists=[add_slanderers], witness=[no_attackers], viewers=(25, 400)),
    "households": Family("TCP transfers share each link", twists=[compete_with_tcp], witness=[no_tcp]),
    "office": Family("`budget` with 20 in each office, so that one may be half of the audience", edge_covers_offices_at_lowest, [fill_each_office], [an_address_each], drawn_as="budget", **LADDER),
}

FAMILIES = BASIC | FURTHER


def draw(name, seed, witness=False):
    """The broadcast that a family's name and a seed stand for, or its witness."""
    family = FAMILIES[name]
    cast = Broadcast(family, random.Random(f"{family.drawn_as or name}{seed}"))
    for change in family.witness if witness else ():
        change(cast)
    return cast
