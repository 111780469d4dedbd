# 1901: The edge's key was in nginx's error log

**Found by** the outside check of 0.5.0, access 6.

**How it showed.** After one restart of the origin, nginx's error log had the key, with which a stranger fetched a paid match's playlist from the origin.

**Cause.** The key named the folder in which nginx asked for shared playlists, and nginx logs the upstream's path.

**Fix.** The folder is `shared`, and the origin wants both of nginx's headers there, so a key that is already in a log opens nothing by itself.
At first the second header had the password that trackers know. A CDN adds the first for anyone, and passes the second on, so origins now have a password of their own.

**Tests.** `the_shared_playlists_open_only_to_both_of_the_keys_that_nginx_shows_an_origin` and `nginx_error_log_has_the_key_to_every_paid_match.py`. **Cost.** nginx needs its new file.
