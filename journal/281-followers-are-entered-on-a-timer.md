# 281. A member's followers are entered on a timer

**How it showed.** Beside 1,100 browsers, one address opened 2,000 more that claimed a rendition of their own, and then announced 6,000 times a second. The origin read no input for 24 to 31 s.

**The cause.** Every announcement by a member of [the panel](96-one-websocket.md) rewrote the entries of all its followers, up to 4,096, on the thread that carries the stream. A member chooses how often it announces.

**The fix.** A member's followers are entered in a rendition's table at most once in half of the interval that it was told. So they cost no more than twice what they would if they announced for themselves, whoever chose them.
Refusing renditions that do not exist would not have been enough, since an unpopular one serves as well.

In one run afterwards, the flood cost the origin's thread 1.6 s with followers and 1.5 s without, and viewers played 100%.

**What it cost.** News that a member sends early reaches its followers' entries with its next regular announcement.

**Tests.** `announcing_again_at_once_does_not_make_the_tracker_rewrite_a_members_followers`. `audit/cases/security/panel_followers_freeze_the_origin.py` shows it with the real program.
