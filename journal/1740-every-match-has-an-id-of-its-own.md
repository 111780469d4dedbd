# 1740. Every match has an id of its own

## The problem

The outside check of 0.5.0 found three faults with one cause (serve 4, hls 5 and access 8).

- After an old `streams.json` was restored, a new free match got an old paid one's id, and so its keys and its folder. It served the paid replay, and deleting it deleted that recording.
- When a name was used again, nginx gave 10 of 12 players with no ticket the last match's playlist. It keeps a playlist by its path, and the path had only the name.
- A removed match answered nginx's question about a player with 404, after which nginx keeps to its last yes.

Ids were counted from a list that can be old, and paths dropped even the count. [Journal 1400](1400-a-lone-server-assumes-nothing.md) guessed that only a server which cannot hear its partner has an old list.

## Ids and paths

| Option | Against it |
|---|---|
| Count on from the folders on disk | A deleted match leaves none, and its tickets and its encoder's key would work again. |
| Key nginx's cache by a header | Every other cache still mixes the two. |
| **Draw every id, and serve playlists only under it** | Links are nine characters longer, and an HLS player that comes by name follows one more redirect. |

The bare name keeps all else, since the addresses of objects and segments already hold a run's random number or a secret of the stream's key. At a bare name or a removed match, nginx's question gets a verdict of no.

## Folders

The manual says that a recording is in `streams/NAME`, and scripts rely on that.

| Option | Against it |
|---|---|
| Call it by the id | Those scripts break. |
| The same, with a symbolic link from the name | `cp -a streams/derby` and `tar` would copy only the link, in silence. |
| Write the folder's name in the list | The other server may have a folder of that name which neither list has. |
| **Use the name if it is free on this disk, and put a file in it that is called by the id** | Finding a folder takes two `stat` calls. |

Only the chosen options were built. Matches from release 0.5 keep their ids, paths and folders.

## Tests

`serve/model.rs` runs two real lists under cuts, kills and old disks, and asserts that no path or folder recurs. `processes/namesakes.rs` checks the redirect and the verdict.
The scripts are `restored_list_deletes_a_kept_recording.py`, `new_match_plays_the_last_ones_video.py`, `reused_name_plays_the_removed_paid_match.py`, `expired_ticket_plays_a_deleted_match.py` and `edge_says_yes_for_ever_to_a_removed_match.py`.
