# 2357. A length of time caused a panic

Left open in journal 1560. `humantime` panics if a length's parts come to exactly 2^64 s, as in `18446744073709551615s 1000ms`, and the API then answered 500.

All five callers now use `parse_length`, which refuses numbers of over ten digits and texts of over 100 bytes. No sum of those can come near.

Test: `a_length_of_time_too_long_to_count_is_refused`.
