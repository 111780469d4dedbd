# 259. The origin looks up its own name again

**How it showed.** If its name stood for an old address, for nothing or for 127.0.1.1 as the origin started, no browser could ever connect to it by WebRTC. `check` passed.

**The cause.** A page cannot look a name up, so it uses the addresses in the origin's description. Those were looked up once. So was whether the server is public, which decides whether callers from private addresses are rationed.

**The fix.** A thread looks the name up every 3 s, and both follow it. A lookup that fails changes nothing. If the name stands for nothing but loopback, the machine's own address is offered first, and if that is private the warning `name_not_found` comes.
`/status` lists the addresses, and the new check `webrtc` asks at each for proof of the stream's key. That also finds a name that stands for one thing inside a network and another outside.

**What it cost.** One lookup every 3 s. `/status` tells anyone the addresses that any browser was told.

**Tests.** `browsers_are_given_the_address_that_the_name_has_now_and_it_checks_that`, and `audit/cases/operations/browsers_get_the_address_of_the_start.py` with real browsers.
