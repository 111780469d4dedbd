# 5000. A disk that is rolled back

**The problem.** A lone origin went on with its HLS numbers if a file in its folder showed that this was the very disk that it wrote. A snapshot that is rolled back in place passes that test, so one number named two segments.
[Journal 4600](4600-hls-from-the-log.md#one-number-for-two-segments-known-issue-1821) argued that nothing could be done. It is right that no rule which reads the disk can tell. But it took `/dev/shm` for the only other place, and our units already keep a folder in memory across restarts.

| Option | Judgement |
|---|---|
| Jump at every restart | Not built. Every plain player would stall, and lose its window. |
| Jump if the outage seems long | Not built. A snapshot that is one segment old already gives a number twice, and a restart takes as long. |
| Fill the outage with `EXT-X-GAP` | Not built. It still changes what a number names, and ffmpeg and VLC do not know the tag. |
| Know a rollback by the mount's identity | Not built. ZFS rolls back with no new mount, and each start of a container has one. |
| Keep the number only in memory | Not built. It would not show that the folder has been run on another machine meanwhile. |
| **Keep it in both places, and go on only if both are there** | Chosen. The higher counts. |

**The cost.** Where a restart empties that memory, as in a Docker container with no such mount, the numbers jump as they do after a reboot. That costs a stall, and never a wrong segment. Each stream leaves one small file there until the machine reboots.

**Not tried.** No real snapshot was rolled back. The test writes the old number into the same file, which is what one leaves. A virtual machine that is restored with its memory is no restart, and is not covered.
