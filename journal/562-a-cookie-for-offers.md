# 562. A cookie for offers

**How it showed.** A stranger forged a bystander's address on a request to a tracker, and then on an offer. A browser sent the bystander 77 times as many bytes, and 168 kB for forty offers.
With an address in the browser's own prefix, the same offer could aim it at its LAN. And after one forged request, a tracker passed anyone's signals on to that address for two minutes.

**The cause.** A node dealt in signals with any address that it had lately sent to. A tracker sends a cookie to whoever asks, so one forged request was enough. Nothing in a signal proved its source.

**The fix** has two parts, both in the native driver.

- `RecentPeers` counts only what goes to a proven address or to a tracker of our own choosing. Cookies, signed times and handshakes no longer count.
- That would still let a forger use the address of a real viewer. So a node passes on an offer that came by UDP only if it has a cookie for its sender's address. Without one it replies with 18 bytes, and the sender repeats the offer at once.
  An answer needs no cookie, since only someone who has seen the offer can name its session.

The cookie is not the tracker's, because neighbours pass offers on too.

**What it cost.** An app's first offers by way of each node take one more round trip to that node, and again after 30 s. The simulator does not model that.
An app of 0.3 cannot show a cookie, so it cannot call a browser by way of a newer node. It still takes apps, relays and the origin as parents, and browsers can still call it. [Entry 571](571-an-app-with-no-cookie.md) has since let it call them by way of a tracker.

**Tests.** `an_offer_by_udp_is_passed_on_only_once_its_sender_has_proved_its_address`, `one_forged_request_does_not_have_signals_passed_on_to_its_victim`, and `audit/cases/security/forged_offer_aims_a_few_checks.py`.

## What is left

Three kinds of candidate still have nobody to vouch for them: one that a neighbour passes on, one in the other version of IP than the peer was seen in, and one in an answer. They are [rationed](282-whom-a-browser-checks.md), and each still draws about 14 kB.
We considered these, and built none.

| Option | Why not |
|---|---|
| A tracker signs each peer's prefix, and offers carry that | It would stop a lying neighbour. But any attacker with an IPv6 address gains as much by naming an IPv4 candidate, and a page cannot choose the version of IP of its WebSocket, so it cannot get both signed. |
| A tracker signs the addresses that it has answered STUN at | A STUN request can be forged, and a page sees nothing of the reply but the address, so it cannot return a cookie. |
| A tracker checks the candidate itself | Only the STUN server's own port gets through the browser's NAT, and a browser ignores checks from there. |
| A data channel to a tracker in each version of IP | It would be proof, but costs the origin two DTLS handshakes for every browser that joins. |
| Drop these candidates | Browsers would lose links by IPv6 and through neighbours. |

The marked test is `neither_a_neighbour_nor_a_caller_by_ipv6_can_have_a_bystander_checked`.
