# 5001. Doubt that did not end

**The problem.** A feed whose timestamps stepped 0.26 s ahead, and whose frames then came five at a time, was called 6 s late. Viewers got 528 and 537 of its 630 pictures.

**The cause.** [The quick doubt of a backlog](4751-backlogs-that-drain-slowly.md) was to end 0.3 s after the last gain. But it shared its sum and its count with the slow proof of one, which forgets only 2% of the time. So the step counted for 13 s.
Within a burst no time passes, so the allowance for drift made one frame of each a gain. That renewed the doubt, and dates stood still at the step.

| Option | Judgement |
|---|---|
| Clear the shared sum when the doubt ends | Not built. A thin link gains only between keyframes, and would never be proved a backlog. |
| Renew the doubt only when the shared sum reaches a new height | Not built. A second step, 10 s later, would be dated back to the first. |
| **Give the doubt a sum and a date of its own, which end with it** | Chosen. Only a gain beyond 2% of the time since its best renews it. Viewers got all 630 pictures. |

**Wrong guess.** We suspected the rules for a source's opening, which had changed in the same commit. The step came after the opening was over.
