# 293. Squatters scared a viewer's children away

**How it showed.** `one_range_cannot_fill_the_origins_seats_or_a_viewers_children` turned red with [an unrelated change](290-a-constant-rate-needs-no-reserve.md). On 24 random draws it missed 5 times, both before that change and after.

**The cause.** Children beyond their prefix's fair share may book 84% of an uplink, and give way when others want it. But the parent told everyone that it was 84% full.
Honest children move their lanes away from a busy parent and then drop it, so they never asked, and the squatters kept the uplink. As few as 3 of 11 stayed.

**The fix.** The load that a child is told leaves out the lanes that a crowded prefix would give up for it. The test then passed on all of 48 draws, and 6 to 10 honest children stayed.

**What it cost.** An honest crowd in one prefix is asked to give way more often, at a parent that others want too.

**Tests.** That test in `hostile`, which is unchanged.
