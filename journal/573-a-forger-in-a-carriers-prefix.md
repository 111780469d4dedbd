# 573. A forger in a carrier's prefix

**How it showed.** One address that sent false tickets kept the origin from checking those of everyone else in its /24 or /48, so buyers there could not join. [Entry 183](183-sharing-an-address.md) had left this open.

**The cause.** A prefix may waste 200 checks a second. Once it had, nobody in it was checked, and a flood always took the next allowance first.

**The fix.** Beyond that limit, a host that has wasted no check in the current second still gets one, up to twice the limit. A host is an IPv4 address, a /64, or a browser's stand-in address.

**What it cost.** A prefix with hundreds of forging hosts can waste twice as many checks as before.

**What is left.** A forger still keeps out apps that share its own address, and its whole prefix if it has hundreds of hosts. WebSockets give it that many from one address, since the core sees only their stand-ins. The gateway could count by the real address, which [has since been built](801-a-forgers-websockets.md).
Someone who has paid can still keep three quarters of a core busy with good passes, though other prefixes go first.

**Tests.** `a_forger_does_not_use_up_the_checks_of_its_carriers_other_addresses`, and the tests after it.
