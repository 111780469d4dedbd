# 7422. Languages in two letters

**Found by** [reading Apple's rules](1420-segments-from-an-index.md), and listed as known issue 1955. `LANGUAGE` had the three letters of MPEG-TS, where RFC 5646 wants the shortest code.

**The fix** is a table from ISO 639-2 to 639-1. `NAME`, and every address, are as they were.

**Test.** `a_language_is_named_by_its_shortest_code`.
