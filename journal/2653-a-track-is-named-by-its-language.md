# 2653. With its index lost, HLS gave an English player French

**Found by** reading [1883](1883-hls-languages-went-by-position.md), and then shown on real processes.

**The cause.** A track's number was its place in a list that only `hls-index` kept.

**The fix.** The number is made from the language. A playlist exists only for a language that the stream has had, and a segment's secret folder covers its language. So nobody can make up names for an edge to fetch, which was the objection in 1883.
A replay that is cut from the log offers the languages of all its groups, where it had those of the middle one.

**The cost.** nginx needs its new file, for the longer names.

**Tests.** `a_tracks_name_gives_its_language_to_an_origin_that_has_lost_its_index`, `lost_index_costs_the_window_and_the_languages.py`.
