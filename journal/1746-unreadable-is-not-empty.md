# 1746. Unreadable is not empty, and damaged is not sound

**Found by** the review of 0.5.0, D4, and a lead of the outside check. Any error in reading a good bill put it aside and began from zero. One changed digit in `streams.json` could mark another recording as deleted.

**Cause.** The bill took every error for damage. The list had no checksum.

**Fix.** `durable::load` tells absent, damaged and failing files apart. A bill is not replaced until it has been read, and what it had is then added. The list's first field is a hash of the bytes that follow. A file with no such field still opens.

**Test.** `a_bill_that_cannot_be_read_for_a_while_is_kept_and_added_to`, and the test in `serve/store.rs` that changes every bit.

**Cost.** While a bill cannot be read, the dashboard's totals leave out earlier runs.
