# A viewer's cost is its wake-ups

## The problem

A native viewer took 1.2% of a core on loopback, but 2.2% on a line that the kernel shapes. The target is 1.5%, while it forwards as much as it receives.

On loopback, packets come in bursts. A line spaces them out, so the viewer woke 350 times a second, at about 65 µs each. The profile was flat: a quarter was
`epoll_wait` and the scheduler, the cipher was 3% and the codec 2%. So there was no hot function to mend; the rest looked like cold caches.

## Choices

| Design | Against it |
|---|---|
| Fewer system calls for each wake-up | Registering the socket is 5%, so it cannot be enough. |
| Sleep between reads | A probe train's packets are 1 to 2 ms apart. Read together, they would show an infinite uplink. |
| **Sleep between reads, and use the kernel's timestamps** | Linux only. Each hop adds 4 ms on average, which the simulator does not model. |

The driver wakes at most every 8 ms, which is under the pacer's burst of 10. It tells the core when each datagram really arrived, but never more than 16 ms ago, so a
process that was paused still learns the true time before it plays anything. While a browser is its peer it wakes for every datagram, since what a data channel
carries has lost its timestamp.

## Measured

`scripts/footprint.sh`: 30 viewers, each on 20 Mbit/s down and 6 up, sending 2.0 Mbit/s. Both designs are in e6e60af, and took turns on an idle 32-core EPYC virtual machine.

| | A core, mean of the 30 | The busiest viewer | Wake-ups a second | Delay, s | Memory |
|---|---|---|---|---|---|
| For every datagram | 2.13, 2.37, 2.26% | 2.9% | 347 | 0.50, 0.51, 0.50 | 19 MB |
| **Coalesced** | **1.13, 1.40, 1.34%** | 1.7% | 140 | 0.52, 0.56, 0.53 | 20 MB |

On a machine with all its cores busy, they took 2.4 to 2.5% and 1.6 to 2.0%. The target is met on average and on a quiet machine, with little margin. A deep swarm has more hops than this one, so
expect more than its 30 ms of added delay; we have not measured that.

A viewer that has had no peer and no video for 5 s looks at its timers twice a second, and still wakes at once for a datagram. Queued, it takes 0.06% of a core and wakes 8 times a
second, four of them for the command line's own checks. With a silent origin it woke 18 times before.

## A wrong guess

In the first runs one or two coalescing viewers in 30 never played, and none of the others failed. We suspected the probes. It was the benchmark: a Linux bridge changes its address
as ports are added, and cut those viewers off from the origin. With the address fixed, all 30 played in nine runs of nine.
