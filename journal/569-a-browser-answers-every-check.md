# 569. A browser answers every check

[An app rations](238-a-second-attack.md) its answers to strangers' connectivity checks. We had never measured what a browser does.

**How it shows.** A stranger sent 2,000 checks a second to a port of a real Chromium, with a wrong user name. Chromium answered all 10,000 with an error, which took 1.2 Mbit/s of its uplink for 1.5 from the stranger. That is one run.
There is no gain, but a home's uplink is far narrower than its downlink.

**Why a page cannot fix it.** The browser answers by itself, and no setting limits that. We had meant to read `requestsReceived` from the statistics and hang up on a flood. But that counts for a pair of candidates, and a check with a wrong name belongs to none.
Closing the connection would close the port, but the page has no way to know that it should, and one more offer brings the stranger another port.

A viewer who turns upload off is not named to others, and one with [no peers](../docs/privacy.md) opens no port.

**Test.** `audit/cases/security/browser_answers_every_check.py`, which is expected to fail.
