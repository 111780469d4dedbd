# Telling an origin of a later epoch, with no parent

**How it showed.** The origin was cut off, the standby took over and died, and the origin came back. Viewers with no peers then played nothing for good, while it said "live: 2 watching".
The same followed when a lone origin returned with an empty disk and a slow clock.

**The cause.** A viewer never goes back to an earlier epoch. An origin steps past a later one when it is shown a manifest of it, but that news went only from child to parent.
A library after a suspend, and a page after a sleep, had the same fault with peers: the player remembered the later epoch, and the new viewer did not.

**The fix.** A viewer keeps one manifest of the latest run that it has followed, for all its renditions, and a library or a page hands that on to its next viewer.
When a grant or a new manifest is of an earlier run, it sends that origin a `StaleEpoch` outside any connection, once a second. The origin treats it as it does a child's.
It checks the signature only for a proven address, and from the budget that tickets use.

We did not put the manifest in the request for a lease, because a viewer that resumes among peers asks for none.

**The cost** is one new kind of message. An origin of 0.3 ignores it, and behaves as before.

**The tests** are in `crates/proto/tests/hostile/no_peers.rs`, and `audit/cases/storage/no_peers_viewers_dark_after_lower_epoch.py`.
