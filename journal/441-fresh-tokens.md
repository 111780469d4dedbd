# 441. Fresh tokens and one troubled variant stopped the whole HLS swarm

**How it showed.** The multivariant playlist had a new token at each request, and one variant answered 404. No segment of the healthy variant was sent whole in 31 s, and `--end-after` never ended the broadcast.

**The cause.** While any track is in trouble, that playlist is fetched every second. Any new address in it made a new plan, which dropped every track and the pacer.

**The fix.** A plan with the same renditions replaces nothing. Only a troubled track takes its new address, and it keeps its place in its playlist.

**The cost.** None was seen.

**The tests.** `a_fresh_token_for_a_troubled_variant_does_not_start_the_others_again`, and `audit/cases/media/hls_fresh_tokens_restart_every_track.py`.
