# 587. `watch` with an earlier broadcast's link

**How it showed.** `swarmcast watch` was given the link of an earlier broadcast at the same address. It waited for ever, and did not say why. The page does.

**The cause.** A viewer drops a time that is not signed with its link's key, since anyone could have sent it, and nothing else looked at that.

**The fix.** After 5 s with no video, and every 5 s from then on, `watch` asks the origins for the time as `check` does. If some answer and none holds the key, its status says that the server now has another broadcast.
It goes on waiting: someone on the path can give the same sign, and an origin that was started with the wrong key may be put right.

**The cost** is one small request to each origin every 5 s, from each app that is getting nothing and has not been told why.

**The tests** are `a_viewer_with_an_earlier_broadcasts_link_says_so`, among those of the program, and `audit/cases/storage/watch_with_an_old_key_never_says_why.py`.
