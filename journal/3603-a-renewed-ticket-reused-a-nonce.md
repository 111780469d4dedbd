# 3603. A renewed ticket reused a nonce

**Found by** a second reading of bae3f77c, which let a viewer take a new ticket in place. No release has the bug.

**Cause.** The key is the holder's and the nonce was the server's cookie, which was safe while a holder had only one ticket. With two, a listener learns their exclusive or, and so one from the other.

**Fix.** The nonce also counts the holder's earlier tickets, and a renewed ticket carries that count in two more bytes. A first ticket is sealed as before.
A new holder's key would have needed no change of format, but takes one of the ticket's five networks.

**Cost.** A server of 0.5 cannot open a renewed ticket, so servers must be upgraded before a site's player. A forged request costs two checks of a tag, where it cost one.

**Test.** `no_two_tickets_of_one_holder_are_sealed_with_the_same_keystream`, which fails without the fix.
