# 3922. Waiting pages are told "full" at kick-off

**Found by** the tenth outside check. It is **not fixed**, and no fix has been tried. Of 25 pages that waited for a match on an empty cap, 9 said "full" for up to 3.4 s at kick-off. Their picture came up to 5 s after the others'.

**Cause.** With no video, the core calls itself underfed for about 5 s in every 10, which is shown as "full". A page hides that only while the status says that there is no input.

A fix belongs in the core: a viewer should not leave as underfed before it has heard of any generation.

**Test.** `player/waiting_pages_are_told_full_at_kick_off.mjs`, which shows it on some runs.

**Since then.** It was fixed later, in that way.
