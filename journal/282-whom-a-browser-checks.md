# 282. Whom a browser checks

**How it showed.** One offer of 169 bytes made a real Chromium send 11.4 kB to a bystander. Kept up, one browser sent it 0.4 to 0.6 Mbit/s.

**The cause.** A browser was given every public candidate that a peer named, and it checks each for 7 s.

**The fix.** `CheckQuota` sorts public candidates by who vouches for them.

| Candidate | What happens |
|---|---|
| In the prefix in which a tracker saw the peer | Checked |
| In an offer, in another prefix of the same version of IP | Dropped, unless trackers see this browser too in another prefix than its UDP comes from, as behind a proxy that hides everyone |
| Any other: the other version of IP, a neighbour's word, an offer that came to the tracker by UDP, or an answer | Rationed, and only one in each version besides a native peer's own address |

One ration is for the prefix that would get the checks: 12 at once, and one in 8 s. Another is for whoever we have only the word of: 24, and one in 2 s. A call that opens gives its ration back, so honest calls cost nothing unless they fail.

**What it cost.** A browser whose TCP and UDP leave by different /24s, as behind an office's HTTP proxy, can no longer call a browser whose NAT lets in only replies. It can still call apps, servers and open browsers, and can be called.
An attacker can use up one browser's ration for one prefix, and so keep neighbours from introducing peers there. Trackers still can.

**What is left.** A rationed call still draws 14 kB, since a browser checks one candidate as busily as four. We had guessed a quarter of that.
With a forged source, one offer had a gain of 77, and forty drew 168 kB, which is the ration. After that one browser sends one prefix 14 kbit/s by arithmetic, where it sent 400 to 600. But an attacker may reach many browsers, and its own prefix has no ration.
A page cannot make a browser send fewer checks, and both ends must send before either has proof. Dropping these candidates would end links by IPv6 and through neighbours, and padding each such offer to a third of its checks would take 5 kB.
[Entry 562](562-a-cookie-for-offers.md) later stopped offers with a forged source.

**Tests.** Those in `webrtc/check_quota.rs`, which include an office, both versions of IP and a proxy, and `web/test/lan.test.js`. `audit/cases/security/browser_checks_a_third_party.py` shows it with the real program.
