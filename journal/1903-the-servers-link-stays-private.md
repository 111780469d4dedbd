# 1903: A server's link was served by a starting tracker

**Found by** the outside check of 0.5.0, access 11.

**How it showed.** At 12 of 60 starts, a tracker's first answer was a page with the server's link, which lists unlisted streams. Any user of the server's machine could read that link's file too.

**Cause.** The gateway opened with the usual page, which was replaced a moment later. The file had the usual mode.

**Fix.** No page is made for such a link, and its file is written with mode 0600. `swarmcast ticket` no longer prints it as a link for a viewer.

**Tests.** `a_servers_own_link_is_kept_from_other_users_and_from_viewers` and `starting_tracker_gives_away_the_servers_link.py`.
