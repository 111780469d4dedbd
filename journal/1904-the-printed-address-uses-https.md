# 1904: The address for televisions uses HTTPS

**Found by** the outside check of 0.5.0, access 12.

A paid origin with a certificate printed an `http://` address, into which each buyer's ticket goes. The scheme was fixed in the text. `origin` and `serve` now share one function for it.

**Test.** `printed_hls_address_sends_tickets_in_the_clear.py`.
