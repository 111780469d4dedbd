# 2302. UDP that is blocked on air

**Found by** the outside check of 0.5.0, operator 7. An app whose firewall began to drop UDP played nothing in 100 s. A newcomer behind the same firewall played.

**Cause.** The first reply by UDP discarded the fallback on TCP for good.

**Fix.** After 3 s with no reply, the app also asks the time by TCP. If a server answers that, and then ignores three more requests by UDP, the app joins again, as on a new network.

| Not built | Why |
|---|---|
| Join again after any long silence | In an outage, every viewer would give up its place |
| Send the real requests by TCP too | A server that came back would see two viewers |
| Take a socket that opens for proof | A tracker that has lost its origins opens sockets, and ignores requests for leases |

**Test.** `an_app_whose_udp_is_blocked_on_air_goes_on_by_tcp`, and `operator/app_stays_dark_when_udp_is_blocked_on_air.py`.

**Cost.** In an outage, an app that hears no peer either tries TCP, as often as a newcomer does. One that is blocked asks for its lease as a newcomer.
