# 7012. A slowed uplink was relieved late, or never

**Found by** the outside check of 0.7.0, ailing 2 and 3, which also tried this fix. With the origin's uplink at a half or a fifth of its cap, 25 to 80% of a weak crowd played beside an idle standby. At about one copy of the stream, the takeover took up to 44 s.

**Cause.** A line counted as choked only below 2.3 copies, whatever the audience needed, and only in ticks in which children showed a queue.

**Fix.** It also counts while its estimate is below both 70% of the cap and what viewers rely on.

**What liars gain.** The estimate falls only on the word of most children, by prefix. Such a majority could already force a takeover (known issue 30), and each further one within an hour takes four times as long.

**Tests.** `standby_idles_while_a_slowed_origin_starves_the_crowd.py` and `takeover_from_a_choked_uplink_comes_late.py`.

With the fix, the standby took over after 5 s in all four of their cases, and apps played 97 to 100%. Both need several idle cores, so neither is in CI.
