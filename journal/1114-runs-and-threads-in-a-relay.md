# 1114. Runs and threads in a relay

**The problem.** A relay fed browsers 270 to 540 Mbit/s, on one core. Its pushes went round the children one packet at a time, so the kernel could never carry several as one.
Sending costs 5.3 µs a packet singly, and 2.1 µs in runs of four.

**Runs.** A parent of 500 or more does four to eight rounds at once. Smaller ones are as before, since a packet each in turn reaches all their children sooner.
With that limit lowered to 45, 375 simulated browsers were served 0.957 against 0.960, on one seed. We did not simulate an origin that really has 500.

**Threads.** A relay runs one viewer for each Gbit/s of its cap, each on its own port. They share nothing but a reading each second.

| Passed over (argued, not built) | Why |
|---|---|
| One port for all threads | Trackers and children know a relay by its address and one key |
| One viewer, with threads that only encrypt and send | Coding and the children's reports would stay on one core |

The price is that the origin seeds each thread as a relay, and that more ports must be open.

**Not measured.** Our only run was on a machine so busy that the relay backed off at 181 Mbit/s. Whether a core reaches 1.2 Gbit/s is not known. The origin still seeds from two threads.
