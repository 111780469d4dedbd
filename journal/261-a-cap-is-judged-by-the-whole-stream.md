# 261. A new cap is judged by the whole stream

**How it showed.** A cap of 1.8 Mbit/s was accepted on air in a quiet passage of a stream declared as 2, and viewers then played 3 to 12%. A standby accepted 50 kbit/s, and after its takeover nobody played.

**The cause.** The cap was compared with the mean of what had been published. That is low in a quiet passage, and 0 on a standby.

**The fix.** It is compared with the highest of that mean, the declared rate with the same edit's `bitrate`, and the input of the last 30 s. A standby whose input is faster than its cap now says so, and is not ready.

**What it cost.** After the encoder's rate is lowered, a lower cap may be refused for 30 s. With no declared rate, nothing can tell a long quiet passage from a slow stream: `over_cap` comes when it ends.

**Tests.** `a_cap_is_refused_under_the_declared_rate_and_by_a_standby_under_its_inputs`, `audit/cases/promises/cap_below_bitrate_accepted.py` and `audit/cases/storage/standby_accepts_unusable_cap.py`.
