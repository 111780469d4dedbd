# 656. A buyer on the move was taken for six

**How it showed,** on simulated time. A buyer with no peers changed its address every 10 s, seven times. Its picture stopped for 46 s. On a free stream the longest wait was 0.2 s.

**The cause.** Each address that it had left [counted against its ticket](647-one-pass-from-many-addresses.md) for 90 s.

**The fix.** When a ticket is at five addresses, a pass that comes from a new one takes the place of one where that same pass has been silent for 30 s. That is longer than any lease.

**What it cost.** Friends who share one pass can take turns every 30 s, where it was 90.

**What is left.** A buyer that changes its address five times in 30 s, or once while four other households are watching, waits for up to 30 s for a lease.

**Test.** `a_buyer_whose_address_changes_every_ten_seconds_plays_on`, in `hostile`.
