# 2904. A tracker was listed as `[::1]`

Found by the outside check of 0.5.0, among the operator's tools. A server on `[::]` looked only for an IPv6 route to learn its address, and with none it took loopback. That socket takes IPv4 too, so it now tries that route next.

The test is `a_server_on_both_families_with_no_route_for_ipv6_goes_by_its_ipv4_address`.
