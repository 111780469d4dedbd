# 563. A private address stays behind its own public one

**How it showed.** A browser in the same /24 as an app, such as another customer of its carrier, was told the app's private address. It could also have a browser there send checks into its LAN.

**The cause.** The two ends decide who is a neighbour, and a browser's stand-in address holds only its /24.

**The fix.** A tracker has seen where both ends really are. It now removes private candidates from a signal unless they come from the same IPv4 address, or the same /64. Nothing changes on a private network, or for mDNS names.

We did not put the whole address into the stand-in, since a browser whose connections leave by several addresses would then have several stand-ins.

**What it cost.** In an office whose NAT has several public addresses, an app and a browser use the LAN only if they share one. So it is if one reaches the tracker by IPv4 and the other by IPv6. Links between two apps, or two browsers, are as before.

**What is left.** Customers who share one address of a carrier's NAT cannot be told from colleagues by anyone outside. Only mDNS would hide the address from them, and [many offices block it](201-apps-and-browsers-on-a-lan.md).

**Test.** `a_private_address_is_not_told_to_another_customer_of_our_carrier`, which passes an offer and its answer through a tracker, and also checks that a colleague is told.
