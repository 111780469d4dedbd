# 1011. A disk that fills

0.4 kept the last 2 GB by default, and said nothing: 87 minutes of a match of 120 at 3 Mbit/s. With no default limit, two hours at 6.09 Mbit/s export with all 180,000 pictures and 337,680 frames of sound unchanged (`default_retention_deletes_the_kickoff.py`).

That change alone would trade a lost kickoff for a lost broadcast, since an origin that cannot log must stop. So room is given up in order: the log that saved input covers, and then the future of the recording. The past is never deleted.

## What is covered

The log tells the input's writer what it is about to write, through the same queue as the input. All that a generation was made from is ahead of that message, so after the next sync it is covered, with no clock involved.

- **By segment numbers alone** was rejected: they begin again if somebody deletes the log, and a stale note would then delete an only copy. A cover names the epoch too.
- **By scanning the input** was rejected: it would read the whole recording at the worst moment.

Older runs that nothing covers stay, so trimming leaves a hole in the middle of the log. An empty file names each hole, since that needs no block of a full disk. A log with subtitles is never covered, because no input has them.

## Another program fills the disk

Looking at the free space twice a second cannot catch that: the log's next write comes first. The origin therefore holds four segments' worth in a file with no name, and lets it go when a write finds no room. The write then goes on where it stopped. A failed sync is never tried again.

On a disk of 32 MiB that was filled to the last byte, a viewer played on for longer than the reserve lasts, and recording resumed once the filler was deleted. A program that goes on taking whatever is freed still stops the origin. The audit's `ailing` now does that, to keep its check of the stop.

## `--retain`

It bounds the input and the log together, since that is what people size a disk by. A limit for each would have doubled their use of it. Fixed halves would have cut a log of 0.4's at the first start, though the folder was within the limit.

## What went wrong on the way

- Reserving space killed an origin under `ulimit -f`, by SIGXFSZ, before its handler was installed. The limit is now read first.
- "Oldest first" by the files' dates left 177 kB of log where 875 kB was meant, because the input's writer runs behind the log's. The log's share is now spared outright.
- `verify` at first failed a folder in which recording had once stopped. Three older checks then failed, which expect it to pass after a full disk. They are right: it would have failed for ever, with nothing damaged. It now says where, as it does for an origin that was down.
