# 1620. The upgrade from 0.4, followed as a user would

**The problem.** The protocol changed, and so did over twenty defaults, each with a step written by whoever changed it. One test opened an old data folder. Nothing had run the old release and then taken the steps.

| Option | Verdict |
|---|---|
| Keep 0.4's files as fixtures | It cannot show what an old viewer is told, nor that the old set-up ever worked. |
| A script in `audit/cases` | `make cases` would then need a build of 0.4 and of its page. |
| **`make upgrade-test`,** which builds the old tree and cuts the sites' code out of its documents | Chosen. It runs for about three minutes. The old release is its control. |

It runs a paid broadcast with a ladder, a standby, nginx, a relay and a tracker, and a second one beside an HLS service.
On its first whole run, 24 of its 26 checks of the new release held. Both renditions of the old log exported byte for byte as before.

**What broke.** A paid stream's tracker now needs a key. Given one, and nothing else, it was listed under its IP address, though the link and its certificate have its name.
`check` failed it, and a page on HTTPS could not have called it. The pages still played, so only `check` showed the fault. Every earlier test had put IP addresses in the link.

| Fix | Verdict |
|---|---|
| Add `--advertise` to the step | Whoever forgets it gets no error. |
| The origin renames a tracker that calls from a named address | The name is checked against the key and known to the tracker, so the control protocol would change. |
| **The tracker takes the name in the link that leads to its own socket** | Chosen. Behind a NAT none does, so there the step has `--advertise`. All 26 then held. |

**Sizing found another.** Two million viewers at 8 Mbit/s need an edge budget of about 18,000 Gbit/s, and the program refused any rate over 10,000. It now takes 30,000, which is under the 36,000 from which a budget counts as unlimited.

**A wrong guess.** I expected 0.4's command for copying the page to fail, since it fetches only four of what are now seven files. That copy plays. It lacks the opening, rewind and MPEG-TS, so the step stays.

**Not covered here.** The examples for Rust and Kotlin are the same text as in 0.4, but for the version, and `make dist-test` runs them.
