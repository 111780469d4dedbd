# 572. A browser's quota of signals

**How it showed.** Seven prefixes could use up the 96 signals that a tracker gives a browser in 6 s. The browser then heard no answer to its own offers, so it could call no parent by way of that tracker.
An answer needs no cookie, so one machine could do it, by forging the addresses of seven real viewers.

**The cause.** Answers that the browser was waiting for shared one quota with whatever strangers sent. Each prefix could take half of what was left, so seven took it all.

**The fix.** The tracker remembers the sessions of a browser's last 32 offers. The first answer to each is outside the quota. All other answers count as one sender's, whatever their source, so forgeries take half at most.
A prefix that has sent the browser nothing lately may also use 32 places beyond the 96.

**What it cost.** A browser under attack is sent up to a third more signals.

**What is left.** About forty real prefixes can still keep others' offers from one browser. It finds parents, but gets no new children by way of that tracker. A few prefixes can also use up an app's budget for strangers, which has no test.

**Tests.** `answers_forged_in_many_viewers_names_keep_no_real_signal_from_a_tab`, and those in `signal_quota.rs`, of which one is expected to fail.
