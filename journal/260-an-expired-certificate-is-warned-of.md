# 260. An expired certificate is warned of

**How it showed.** An origin served a `--tls-cert` that had expired 30 days before, and said nothing. With `--domain`, nothing was said for up to 120 s while the authority hung.

**The cause.** Only an attempt at renewal read a certificate's dates, and only as it ended.

**The fix.** The gateway keeps the dates of whichever certificate it serves. Once that has expired, an origin or a tracker raises `no_certificate`.

**What it cost.** Nothing.

**Tests.** `a_certificate_that_has_expired_is_warned_of`, and `audit/cases/operations/tools_miss_a_bad_tracker_and_certificate.py`.
