# 3851. An ended match's summary lagged at the other server

**Found by** `serve/seasons_report_is_wrong.py`, whose control failed: `report` had 176% of the API's bytes.

**The cause.** The report was right. A server copies its part of each bill to the other every 15 s, and when a match's thread ends. That thread runs on for the last viewers. So 8 s after `stream end`, the other server called a match `over` with 1.2 of its 4.3 MB.

**The fix.** While a match that is over still runs, the parts are copied every second. **The cost** is a write of the list each second on both servers, for a minute at most.

**The test** is that case, unchanged. It depends on timing, so `make test` does not run it.
