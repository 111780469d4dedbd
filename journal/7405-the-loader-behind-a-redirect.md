# 7405. The loader behind a redirect

**Found by** the outside check of 0.7.0, browser 7. Attached after a playlist had been redirected to a path with a token, the loader saved nothing, since it took the first address for the root.

Neither player keeps the final address. To fetch the playlist again could give another token. **So the loader is told that its root is a guess,** and takes the folder in which one of the swarm's names completes an address that the player has asked for.
That root has to be proven by a whole segment, like any other. Shaka then saved 84%, beside 86% with no redirect.

**Tests.** `a_loader_that_missed_its_playlists_redirection_finds_the_root_and_still_proves_it`, and `browser/loader_saves_nothing_after_a_redirect.mjs`.
