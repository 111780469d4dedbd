# 7007. One slow write was never forgotten

**Found by** the outside check of 0.7.0, core 10. After one stall of 2.8 s at the standby, every later takeover from a hung disk took 4.2 s, and not 1.4.

**Cause.** The slowest write, by which the other's disk is judged, never fell.

**Fix.** It is forgotten once neither origin has had one half as slow for 45 s. With 30 s, or with only our own writes counted, two disks that stall together every half minute changed places again and again.

**Tests.** `a_slow_write_is_forgotten_though_no_later_one_lasts_long_enough_to_be_seen`, `one_slow_write_at_the_standby_is_forgotten_within_a_minute` and `one_old_hiccup_delays_every_takeover_from_a_hung_disk.py`.
