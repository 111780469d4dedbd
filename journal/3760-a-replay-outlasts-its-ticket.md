# 3760. A replay outlasts its ticket

**Found by** the ninth outside check. A replay from memory played for 39 s after its ticket had expired, which breaks P66 and P532.

**Cause.** `Rewinder.#playFrom` tests the ticket only when old video starts, and after the end nothing else does.

**Not fixed,** and no fix has been tried. `Rewinder.#step` could ask for a lease every few seconds while a paid replay plays from memory.

**Test.** `player/ticket_expires_in_a_replay_from_memory.mjs`, which is marked as expected to fail.
