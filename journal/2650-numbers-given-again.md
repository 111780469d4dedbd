# 2650. Two more ways to give an HLS number again

**Found by** reading [1833](1833-editions.md), and then shown on real processes. On a copy of its disk that was 8 s old, an origin gave four numbers again, and the player lost 8 s. So did an edge that turned from one parted origin to the other, while each had players.

**The cause.** Both were judged by time: an index under 15 s old was trusted, and so were players while any of them kept asking.

| Design | Judgement |
|---|---|
| Jump at every restart and takeover | Not built. Each would throw rewound players forward. |
| Time each caller's silence apart | Not built. One player that paused would make everybody jump, and a turn within 12 s would go unseen. |
| **Let the cache say what it has** | A live playlist's entity tag names its newest piece. nginx shows that to whichever origin it asks next, which jumps only if it lacks that piece. |
| **Never trust a copy of the index** | The file already named its inode. Each write now ends with its time too, since a copy that is written over the file keeps the inode. |

**The cost.** A quick reboot, or a change of the file's owner, now makes numbers jump.

**What is left.** Without our nginx, nothing shows a snapshot that was rolled back, or a cache that turns between parted origins which both have players.

**Tests.** `an_origin_on_a_disk_that_is_seconds_old_gives_no_number_again`, `a_copy_of_the_file_is_not_taken_for_the_original`, the model in `handover_tests.rs`, `young_copy_gives_numbers_again.py`, `cache_changes_between_parted_origins.py`.
