# 1231. Two servers and one list of streams

## The problem

What the API has confirmed must outlast a power cut, be on the standby or say that it is not, and never be undone by a server that comes back with an old or empty disk.
There are two servers, so there is no majority. A match must still be endable when one is dead.

## Options

| Option | Against it |
|---|---|
| A leader and a log | With two nodes, either a dead leader stops all changes, or both lead in a partition and their logs must be merged anyway. |
| Refuse changes unless both answer | Nobody can end a match on the day that a server dies. |
| **Records that merge** | Two sets of settings that are given in a partition cannot both be kept. |

Each stream's record only moves one way: open, over, removed, deleted. Two copies merge by taking the further of each field, so order and repetition do not matter.
Removed streams stay as records of about 40 bytes, which is what stops an old disk from bringing one back. A name that is used again gets the next number, and so other keys and another folder.
Keys are derived from one secret and that id, so two servers that each make `derby` in a partition hand out the same link. If they disagree on `tickets`, paid wins.

Each server calls the other once a second with a digest, and the whole list follows only if digests differ. A change is written, synced and renamed, then sent, and only then confirmed.

## An empty disk

The first design had the operator copy a key to the standby, as for one origin. But a first server with an empty disk would then draw a new key, find nobody who shares it, and answer with an empty list.
So the two know each other by the API's token, which is configuration and not state. The secret travels in the list, encrypted under a key derived from the token.
It is drawn only when the first server hears that the standby has none either. The price is that a new pair serves nothing until both have started once.

## An old disk

A server cannot tell an old disk from a current one, so at every start it waits for the other. That alone would leave a lone survivor dark after a restart.
Waiting a few seconds and then going on gives the wrong answer here: the standby dies, a match is ended, the first server dies, and the standby returns with its encoder still calling.

So a server that outlives the other writes a note, `survivor`, and deletes it before it next tells the other anything. With the note it may start alone.
The note holds its own inode and time of birth, so one that comes back from a backup is void. A rolled-back snapshot of the whole disk keeps both, and is not caught.
If both die together and one is lost, the operator says `stream carry-on`.

## Not tried

Kills are tested, but no real power cut. `strace` shows the file synced, renamed and its folder synced, before the answer is sent.
