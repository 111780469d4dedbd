# 320. A neighbour framed a browser

**How it showed.** One lying parent named an honest browser's address with an accomplice's key. The offer goes back through whoever named the peer, so the accomplice answered it, and sent nothing.
Honest viewers reported the browser, and the tracker stopped naming it.

**The cause.** A report gave only an address, and a browser's address proves nothing about who answered.

**The fix.** A report also has the first 8 bytes of the key that the parent proved. The tracker ignores it if that is not the key announced from that address,
unless several keys have been: otherwise a black hole could escape by changing its key.

**What it costs.** A report is 8 bytes longer. Older trackers skip them, and a report without them counts as before.

**What is left.** Slanderers from three prefixes can still discredit a viewer, by reports of their own.

**Test.** `neighbours_cannot_have_honest_viewers_discredit_an_honest_browser`, in `hostile`. The rig has no WebRTC, so the test stands in for the signalling.
