# 255. A folder keeps to one stream

**How it showed.** An origin had handed out its link, but recorded nothing. Started with a `--key` that was not there, it made a new key and replaced the link.

**The cause.** Only a log was taken as a sign that the folder belonged to a stream.

**The fix.** A link is such a sign too. Beside one, the origin makes no key, and refuses any key but the link's.

**What it cost.** To begin a new stream in an unused folder, its `link` must be deleted.

**Tests.** `a_link_that_was_handed_out_is_kept_though_nothing_has_been_recorded`, and `audit/cases/storage/missing_key_replaces_link.py`. `a_log_is_never_continued_with_another_key` had made its second key by this very bug, and now clears the folder first.
