# 272. Safeguards that no test noticed

**How it showed.** A review removed safeguards one at a time, and for several of them every nearby test still passed. The code was right.

**The cause.** Each guards against something that the tests never brought about, or stands behind another safeguard.

**The fix.** Each of these now has a test that fails without it.

| Safeguard | Test |
|---|---|
| HLS is served only once it is durable | `a_hung_disk_is_soon_warned_of_and_nothing_goes_out_as_hls_meanwhile` |
| The folders above a new data folder are synced | `the_names_of_a_new_data_folder_and_of_those_above_it_are_synced` |
| A generation from the edge is the one asked for | `a_signed_generation_with_another_number_is_refused` |
| The core's deadline reaches the write to a player | `the_cores_deadline_reaches_the_write` |
| Nothing is handed to a library's callback after its deadline | `video_is_not_handed_over_after_its_deadline` |
| Each start draws a fresh seed | `two_starts_on_empty_disks_never_share_a_number` |
| An origin and a tracker give their cap to their socket | `a_page_is_sent_within_the_cap_of_an_origin_or_a_tracker` |
| So does a relay | `a_relays_metrics_are_sent_within_its_cap` |

**What it cost.** `make test` now needs `strace`, to hang a disk and to see what is synced.

**Tests.** Those above.
