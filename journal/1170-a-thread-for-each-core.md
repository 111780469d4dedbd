# 1170. A thread for each core

## The problem

A join cost a server 2.5 to 3.5 ms, against a roofline of 0.18. Every offer and answer crossed the role's one thread, which woke for each, and STUN had one thread too.
So more cores did not help: with eight, 436 of 4,444 a second got in. The profile was flat, and its top was the scheduler.

## The design

- **A worker for each core,** and at most one for each 120 Mbit/s of the cap. Each has its own runtime, timers, [meter and purse](1171-one-cap-for-many-threads.md). A connection stays on one.
- **Signals go from socket to socket,** through a table of mailboxes with 256 locks. The quota on signals lives in the mailbox.
- **Rounds.** With over 256 sockets open, a worker wakes at most every 4 ms. The busier it is, the longer a socket rests after a signal, up to 150 ms. That used to begin only once callers were refused.
- **Framing without the library's stream,** which kept two buffers and four wakers for each socket. A short read is taken to have emptied the socket, which saves a system call. A socket that the browser has closed is reset, which saves attaching a filter.
- **As many sockets as the descriptors and half the memory allow.** Over 20,000 is untested, since our machines allow a process no more.

These were not timed apart.

| Not chosen | Why |
|---|---|
| A listener for each thread | Refusals must keep up when the workers do not, and each listener would need its own filter and meters. One thread accepts for 0.04 ms a join, and refuses for 0.025. Not built |
| A tracker's table for each thread | It would cut a small audience into swarms too small to seed. The role's thread, video included, now takes about 0.2 ms a join, so it would limit a process at some 5,000 a second. Descriptors limit it sooner. Not built |
| `mimalloc` (`fc670973`) | Three runs each, of 450 a second on one core: 418, 411 and 408 joins a core-second, against 426, 438 and 395. It used 60 MB more |

## Measured

`make storm DURATION=20`, with a warm-up of 8 s and no Chromiums, on idle virtual machines of 32 cores. Joins a second in the second half, and one figure for each run.
The last column also has browsers that hold their sockets briefly.

| Cores | Offered | Before | Threads | And short holds |
|---|---|---|---|---|
| 1 | 500; then 650 | 275 | 494 | 437 |
| 4 | 1,400; then 2,400 | 1,392, on 3.74 cores | 1,410, on 3.35 | 1,777 |
| 4 | 7,500 | 995 | [464](1172-ending-stun-keepalives.md#a-socket-for-each-core); then 936, 1,132, 853 | 659 |
| 8 | 4,444, at 5% loss and 100 ms | 436 | 1,454 | 1,945 |

The emulated links fell behind in the last row's runs, so those prove nothing. A valid run, with another exchange of signals that made no difference elsewhere, took 1,858. In all of them the 20,000 descriptors ran out.

**More threads made overload worse at first.** At 7,500 the thread that accepts got an eighth of a core, and needed half. Callers who were not refused promptly went on asking for STUN.
That thread now has a purse too, and the workers and STUN's threads run at nice 5. The two were not timed apart.

| 7,500 offered to four cores, by turns | Joins a second | STUN requests for each | UDP dropped |
|---|---|---|---|
| Without those (`7d97cac9`) | 686, 526, 675 | 56, 69, 62 | 20%, 23%, 18% |
| **With them** (`23410d0a`) | 1,541, 1,547, 1,488 | 18, 17, 18 | None |

Watchers lost nothing in any of the six. These builds, and those with short holds above, also gave no TLS tickets in a crowd, and limited a rush only once the workers were half busy.

## Wrong guesses

We expected the locks, the wake-ups and the measuring to be most of a join. They were about a quarter. A join now costs about 2.15 ms:

| Part | ms |
|---|---|
| Sockets: TLS, some 75 messages, and the kernel's work for each | 1.2 |
| [STUN](1172-ending-stun-keepalives.md): about 60 replies | 0.63 |
| The role | 0.2 |
| Accepting and refusing | 0.08 |

**The goal of 1,000 a second for each core is missed, at about 450.** So is that of 2,000 apart from STUN, at about 660 by subtraction. It is twelve times the roofline.
Over half is in the kernel, where a storm on one machine also charges the server for forwarding and receiving all that it sends. No function of ours takes 2%, and cryptography takes under 5%.
What remains is to send fewer packets: fewer peer connections for each browser, and several newcomers in one message to a parent.
