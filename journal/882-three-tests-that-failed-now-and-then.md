# 882. Three tests that failed now and then

We ran the tests over and over on a busy machine. Journals 880 and 881 have two more causes.

| Test | How often | Cause | Change |
|---|---|---|---|
| `a_generation_is_in_the_log_before_the_origin_may_send_it` | Once in 40 runs | It opens a data folder twice. The lock lasted until every copy of its file was closed, and a child that another thread is starting has a copy. | The folder is unlocked when it is dropped. `a_folder_is_free_again_though_a_child_still_has_a_copy_of_its_lock` shows it. |
| `a_viewer_follows_its_computer_to_a_new_address_and_then_to_a_network_with_only_ipv6` | Once in 2 runs | The test removed one IPv4 address and then added the next. A viewer that looked in between rightly moved to IPv6, so it had no second change to notice. | The kernel now swaps the two addresses in one step. The assertions are the same. |
| `a_light_prefix_gets_through_a_flood_of_its_class_while_the_tracker_replies_in_bursts` | Twice in about 6,000 runs | Prefixes are hashed into 4,096 counters with a secret key, and two that collide share one by design. The test takes its two to be apart, as others do. | The crate's unit tests hash with no key. The program is unchanged. |

None of this has a cost that we know of.
