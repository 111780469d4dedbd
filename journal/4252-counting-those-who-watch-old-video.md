# 4252. Counting those who watch old video

**The problem.** A fan who watched from the start read as 0 after 45 s, once the page had left the swarm. A replay's audience was never counted. A reload made "Most at once" 5 where there were 4.

| Option (only the last was built) | Against it |
|---|---|
| Count addresses | An office, or a carrier, is one. |
| Seconds of video leased each second | A page that fills its buffer counts as several. |
| Have the page name itself | A change to the page and its request, for a figure that decides nothing |
| **Follow each chain of leases.** A page asks for what comes after its last generation. | A seek takes the place of another page at that address, until that one's next lease. |

A rewound page stays in the swarm for a while, and says there that it has paused. So as many as have paused are taken off.

**A reload** cannot be told from a newcomer, and a page that is being closed may send nothing. Its old row lasts for a report's interval and 3 s. So the peak takes only a count that has lasted 6 s. A briefer true peak is missed, unless the match ends on it.

**A restarted tracker** still counts twice a silent browser that calls it: up to 33,000 for 20,000 in the test. To take one off the restored rows for each such caller was not built. A browser that the tracker itself let in during a rush may have no row either, and admission reads that count. It stays a known issue.
