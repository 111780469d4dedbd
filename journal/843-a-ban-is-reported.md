# 843. Nobody heard of a ban

This bug is fixed in part.

**How it showed.** [Three polluters who came first](840-polluters-who-come-first.md) held a 4 Mbit/s origin, and honest viewers were let in and got next to nothing.
Release 0.3 has it too. With real programs, two honest viewers played 11% of the stream and three played 26%, though four played all of it. That is one run of each.

**The cause.** A viewer told trackers of a parent that sent nothing, but not of one that it had banned. So the origin went on dividing its one stream among all who claimed upload.
The polluters passed on nothing good, and the rest did not have a whole stream between them. Polluters who came later could starve those who were watching in the same way.

A viewer that had banned everyone also heard no parent, and took that for a broadcast that had yet to reach it. So it never gave up, and went on saying that it was connecting.

**The fix.** A viewer reports a banned parent just as it reports [one that sends nothing](215-trust.md). It does so again whenever a tracker names that parent, since reports lapse and bans do not.
Liars could always send such reports, so they gain nothing.
A newcomer that is named a banned parent now gives up after 12 s without a whole stream, even if it hears nobody.

The lab's polluter no longer reports anyone, since it would have borne witness against its accomplices.

These are the honest viewers' `served` at a 4 Mbit/s origin, on four simulated seeds of 90 or 150 s:

| Polluters | Honest viewers | Before | After |
|---|---|---|---|
| 3, first | 3 apps | 0 to 92% | 94 to 100% |
| 3, first | 3 browsers | 2 to 91% | 96 to 99% |
| 3, first | 6 apps, with 5% loss | 0 to 95% | 92 to 100% |
| 3, later | 3 apps | 41 to 100% | 100% |
| 3, first | 2 browsers | 0 to 6% | 0 to 5% |
| 3, first | 4 apps that upload nothing | 0% | 0% |
| 6, first | 6 apps | 0 to 10% | 1 to 89% |
| 6, first | 9 apps | 0 to 35% | 53 to 89% |

With real programs, three honest viewers played 13% before and 100% after.

**The wrong guess.** We first also had the origin stop seeding a discredited child, where it gives it a thin share. That served the honest no better.
It, or the dropping of repeated reports that came with it, made `so_are_thirty_tabs_on_two_continents` miss its first seed, with no liar there. So we took both out.

**What it cost.** A ban costs an announcement to each tracker, and is one of the three reports that a prefix may have standing.

## What is left

**Too few witnesses.** A ban rests on a proof that only its finder has, since packets between viewers are not signed. Take three early viewers, and two newcomers who say that they have banned them.
The origin gets the same messages whichever side is lying, and it cannot send two streams. If it believed the newcomers, any two liars could take a broadcast from those who were watching, which breaks promise 4.
So the two cannot be fed unless the origin has a second stream. At 8 Mbit/s they were served 94 to 100%. They are still let in and turned away by turns, where they should wait in the queue.

**More polluters than a prefix may report.** Each prefix may report three, and nothing spreads those reports over six polluters.

**Viewers who upload nothing.** They are turned away, and the one stream that the origin could give one of them is not given. We did not trace that.

**Liars who report back.** Three black holes that came later, and accused the three who were watching, left those 24 to 42% before this change. The first of those seeds still gives 42%.
A witness who is accused as often as the accused does not count, so it takes a majority to settle it. The origin could favour its oldest children then, but that is just what polluters who come first would want.

**Tests.** `three_witnesses_take_a_small_origin_from_polluters_who_came_first` in `simulated`, and `a_newcomer_who_has_banned_its_only_parent_keeps_reporting_it_and_says_that_it_is_not_fed` in `hostile`.
`polluters_hold_a_small_origin.toml` and `colluders_take_a_small_origin.toml`, in `audit/cases/security/scenarios`, show two of the cases that are left.
