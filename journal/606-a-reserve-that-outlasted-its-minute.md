# A reserve that outlasted its minute

**How it showed.** `web/test/office.test.js` waits up to 90 s for eight browsers with no UDP to play. In 0.3 that took 24 s. Now it took 69, 73, 74 and 77 s, so two more refusals would have failed it.

**The cause.** With no declared rate, admission [keeps room for 80% more](402-an-undeclared-rate.md), which is meant to fade over a minute. That minute was counted as 400 generations.
A slow stream's generations last up to twice as long, so at 400 kbit/s it took 115 s. The origin's decisions showed that the eighth lease fitted only once the reserve was down to about 30%.

**The fix.** The leases' reserve fades by the stream's own time. An outage counts for no more than one long generation. At usual rates nothing changes.

The office then played after 42 s. What remains of the wait is the reserve itself, which `--bitrate` removes.

**What is left.** A swarm's reserve still goes by generations, like the mean that prices its lanes. So with a slow stream and no `--bitrate`, a swarm that is short of upload queues viewers for up to two minutes, and not one.

**The test** is `the_leases_reserve_for_an_unknown_rate_fades_in_a_minute_however_slow_the_stream`.
