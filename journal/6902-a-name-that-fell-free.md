# 6902. A name that fell free during a race was added twice

**Found by** the outside check of 0.7.0, serve 8.

**How it showed.** A DELETE and a PUT of one name reached both servers within 3 ms. A paid and a free match were both confirmed, with one page. On 0.7.0 that took 20 races of 127.

**Cause.** A PUT does not wait for the other server's if the name is listed, since it will only change settings. The name was free by the time that it was committed.

**Fix.** A reservation says whether it is held or only contested. A commit that would add a match under a contested one is dropped, and the request reserves again. Always waiting would be simpler, but one server's stalled disk would then hold up changes of settings at the other.

**Tests.** `nor_do_two_matches_get_one_page_if_the_name_falls_free_during_the_race`, and `serve/replacing_a_match_at_both_servers_adds_two.py`, which now gives 0 of 104.
