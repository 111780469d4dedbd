"""One segment is refused, the origin is killed for 3.5 s, and meanwhile its packager starts again from 0. The export
lacks segments that were saved or still listed, and neither it nor `verify` names even the refused one, which is the
only one that may be lost. Control: only the packager starts again."""

import re

from _hls_faults import Case, follow_all, restarting
from _recording import verdict


def case(tag, k, has_same_names):
    def refuses(it, at):
        return 2 * k - 4 < at < 2 * k and re.search(f"[-_]{k - 2}.ts", it)

    return Case(restarting(tag, k, has_same_names), refuses, [(2 * k - 0.5, 2 * k + 3)])


got = follow_all(
    control=Case(restarting("c", 4, True)),
    saved=case("s", 3, False),
    listed=case("l", 4, True),
    older=case("o", 8, True),
)
found = {tag: (it.lost(), it.export_names_a_hole) for tag, it in got.items()}
verdict(any(lost > 50 or (lost and not named) for lost, named in found.values()), f"(pictures lost, named): {found}")
