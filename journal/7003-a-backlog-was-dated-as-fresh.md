# 7003. A takeover dated its backlog as fresh

**Found by** the outside check of 0.7.0, core 7. With the standby's feed 4 s ahead, apps reported up to 3.9 s too little delay, and played video 8.9 s after it had reached its signer.

**Cause.** Times may not fall within an epoch, so a new term raised each date to that of the log's end.

**Fix.** It still does, since caches and the log are ordered by time. It signs the difference as `OLDER_BY_MS`, and playout takes that off. Viewers of 0.7 pass over the field.

**Tests.** `a_standby_whose_feed_is_ahead_does_not_date_its_backlog_as_fresh` and `takeover_dates_old_video_as_fresh.py`.
