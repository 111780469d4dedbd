# 1400. A lone server assumes nothing

## The problem

[Journal 1231](1231-two-servers-and-one-list.md) left three ways to lose what the API had confirmed. In each, a server that could not hear the other took its own copy for the whole truth.

1. It gave a new match the next id that it knew to be free. If the other had used and ended that id, the new match ended when they met.
2. It took its whole set of settings for the latest, so a title from one server wiped out a bitrate from the other.
3. It believed a note on its disk that said it had outlived the other, though a snapshot brings that note back too.

## Ids

| Option | Against it |
|---|---|
| One id, with a stage for each time that it was made | The id gives the keys. The ended match's encoder and tickets would work in the new one, and both would record in one folder. |
| Odd numbers for one server, and even for the other | An old disk that is told to carry on repeats its own numbers. Two open matches still want one path. |
| Always a random id | Every link and folder is ugly, for a rare fault. |
| **A random id when the other server did not just answer** | A request that is repeated at the other server during a partition makes two streams, where it made one. |

Only the last was built. Two streams with one name cost an idle row and a warning, and every address that was handed out works. The path, the folder and the keys all follow from the id, so nothing below the catalogue changed.
Deletions can no longer meet another match's folder, so the sets of creations of [journal 1285](1285-words-that-outlast-their-speaker.md) are gone.

## Settings

Each field keeps each server's last edit, with its time and the time of the edit that it replaced. Times never go back, so a slow clock cannot undo an edit that it has seen.
The later edit holds, which is what would have happened with no partition. If it had not seen the other, that one is shown as a warning, since two clocks may disagree about which was later.

## A disk that was rolled back

| Option | Against it |
|---|---|
| Always wait for the other | A lone server that crashes stays dark until somebody notices. |
| Put the kernel's boot id in the note | A volume can be rolled back with no reboot. |
| A digest of the catalogue in memory | It only detects, and a crash between the two writes leaves the server dark. |
| **The catalogue itself in memory** | A lone server that is rebooted now needs `stream carry-on`. |

The copy is a sealed file in `/dev/shm` or systemd's runtime folder. It is written before a change is confirmed, and deleted before the other server is next told anything.
After a reboot nothing on the machine can tell a current disk from a snapshot, so waiting is the only right answer. A snapshot of a machine's memory too is a pause, and is caught only once the other server answers.

## Checked

`parted_servers_lose_nothing.py` sends random requests to both sides of a partition, adds a kill, a pause, a rollback or an empty disk, and compares both servers with a record of what was confirmed.
