# 5750. Takeovers for nothing

**The problem.** `standby.test.js` counts takeovers, and failed 11 runs of 14 when six or eight ran together. The standby took over as browsers started, and gave way at once.

**Wrong guess.** We thought that a standby which had been stopped with the origin took that for silence. It has long left its own standstills out.

**The cause was the rig.** Sampling each process's scheduler state showed the router waiting for `ip`, for 0.5 to 3 s on an overloaded machine, whenever it added a host. It forwarded nothing meanwhile.
So each new browser parted the origins, and a standby with no children yet rightly took over. Hosts are now set up on the thread that reads commands.

## Two that were the product's

Pairs with no browsers, on a machine with up to half of its time stolen, changed places for another reason. A `hostile` test that stops both origins together then found a third.

| Both stand still for | What happened | Now |
|---|---|---|
| Over 0.6 s | The origin found a late keyframe, supposed that the other had taken over at it, and gave way. | It leaves its input unread until it hears the other stand by, for 120 ms at most. |
| About 1 s | A write that was under way seemed to have hung. | It counts the wait from when it woke. |

Neither delays a takeover. The first delays an origin that wakes beside a dead partner by 120 ms. Stops of up to 1.55 s are tested. The simulator's origin does not wait, and gives way as before.

## What is left

An origin that is stopped alone for 120 ms is silent, and [loses the lead](4502-how-long-a-silence.md) at no cost in video. A virtual machine's host stops one core at a time, so tests must allow for that.

- `standby.test.js` keeps both origins and the router on one core, so that they stop together. Its counts are unchanged. The gain is argued: with about eight times as much work as cores, pairs changed places about as often either way.
- `takeovers.rs` gives its fault to whichever origin leads by then.
