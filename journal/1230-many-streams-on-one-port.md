# 1230. Many streams on one port

## The problem

One process was one stream. Six matches with a standby took twelve origins, and only one on each machine could have port 443, which is all that many offices let out.
A proxy cannot share that port, since UDP must use the same number, and no datagram said which stream it was for.

## How a datagram finds its stream

| Option | Against it |
|---|---|
| A UDP port for each stream, and one TCP port | A firewall rule for each match, and only one match on UDP 443. |
| The stream in `Init` and in `RequestHeader`, and sealed packets routed by their source | It changes the two messages by which an old viewer is told to upgrade. A NAT that rebinds loses its route, and a forged `Init` could divert another's. |
| Ranges of connection ids for each stream | There are 65,536 ids, and one origin may use 30,000. |
| **Five bytes before every datagram that could be for a server** | 5 bytes on each report and pull, also between viewers, who do not need it. |

The last has no state. A sender need not know who is a server: it tags all but full-size video, which no origin receives and which has no room. Only a link with `name=` turns it on,
so `swarmcast origin` and the simulator send the same bytes as before. The first three were ruled out on paper, and not built.

A browser cannot tag DTLS. Its checks repeat our ICE user name, so that begins with the tag, and a stream claims the address of a check that has passed.
An address can be claimed by four streams, and each gets a copy. With only the latest claim, anyone with a channel to one match could forge a victim's address and cut it off from another.

## A thread for each stream

A role that holds many origins on one thread would need no queues, but then one match's rush or slow input delays every other, and a server has one core.
So one thread reads the port and sorts datagrams into bounded queues, and each stream runs today's `Server` unchanged on its own thread. It sends directly, and sending is most of the work.
A stream whose thread fails is started again after 5 s, and the rest never notice.

## Idle streams

The first plan was to run every stream all the time. But an origin with no input wakes 50 times a second to save input, 20 times for heartbeats and 10 for ticks, syncs a trial file while it stands by, and keeps a reserve on the disk.
A hundred would be 8,000 wake-ups a second for nothing.

So a stream has only a socket and a parked thread until an encoder proves its key or a viewer calls. It opens its log then, and closes it 45 s after the last of either.
The other server's heartbeats must not count as calls, or the two would wake each other for ever. Each tells the other instead which streams it has a use for.

| A hundred idle streams, with a standby, in the dev profile | Memory | Processor |
|---|---|---|
| As a hundred origins, at 19 MB each | about 1,900 MB | |
| `serve`, two runs on a busy machine | 50 and 51 MB | 0.035 and 0.046 of a core |

The call that wakes a stream is lost, and is repeated within a second. A stream that is live is always awake.

## Bad neighbours

`audit/cases/operations/bad_matches_spare_the_others.py` gives four matches garbage, 100 times their bitrate, a stopped ffmpeg and 20,000 junk datagrams a second, all at once.
The three viewers of a fifth skipped nothing, and waited at most 0.5 s for a generation.

## What was wrong at first

Each stream forecast the disk by its own rate, so ten matches each promised three hours of a disk that had eighteen minutes. The forecast now counts all that the process records.
