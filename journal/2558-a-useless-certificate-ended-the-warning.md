# 2558. A useless certificate ended the warning of an expired one

**Found by** the fourth outside check. Release 0.5.0 has it too.

**The cause.** A new certificate was checked only while the old one was good, and the warning looks only at the expiry.

**The fix.** It is checked whenever the old one was for this host, expired or not.

**The tests** are `an_expired_certificate_is_warned_of_until_one_that_is_of_use_replaces_it` and `useless_certificate_ends_the_warning.py`.
