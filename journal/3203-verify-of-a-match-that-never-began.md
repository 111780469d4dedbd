# 3203. `verify` blamed the path of a match that never began

**Found by** an outside check, as a lead. For the folder of such a match, `verify` said "No such file or directory; check the path and its permissions".

**The cause.** `serve` makes a match's log when its first encoder or viewer comes.

**The fix.** It now says that there is no log, and gives both reasons. It still fails, since a copy that lacks its log looks the same.

**The test** is `verify_says_so_if_a_match_never_began`.
