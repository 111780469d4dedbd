# 1302. Why a browser's uplink was never rated above 18.5 Mbit/s

The gap between a probe's packets was taken to be at least 500 µs, which is 18.5 Mbit/s. Under demand the estimate then rose by
only about 2% a second: from 16 to 25 Mbit/s in 27 s, on a simulated line of 96.

A train that arrives evenly is now believed down to 200 µs, or 46 Mbit/s. This has not been tried in a real browser.
