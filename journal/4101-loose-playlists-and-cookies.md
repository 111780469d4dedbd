# 4101. Loose playlists and cookies

**The problem.** The origin took no video from playlists that hls.js plays, with `, BANDWIDTH`, `#EXTINF: 2` or a decimal rate, and blamed the packager. It returned no cookies either, so a CDN that sets one answered 403.

**Playlists.** Our parser is strict down to its lexer, which refuses a trailing comma or an unquoted `=`. So each tag that we use is first written in the standard's form, with only the attributes that we read. A fault in any other tag or attribute then cannot matter.
A line that still fails is named by its number and tag, never by its values, which may be tokens. An address with no `#EXTINF` is followed only in a media playlist, since it might else be a variant's playlist, whose tokens would be broadcast.

**Cookies.** The HTTP client's own jar knows no public suffixes, so an advertiser's host could set a cookie for all of `com`, and it has no bound. We use the same `cookie_store` with the `psl` list, and so follow redirections ourselves, since each may set one.

**Tests.** `a_loose_playlist_is_read_as_the_strict_one_is` has 19 forms. See also `a_cookie_goes_only_where_a_browser_would_send_it`, `hls_input_misreads_loose_playlists.py` and `hls_input_drops_cookies.py`.
