# 2359. `--quality lowest` began on the best rendition

Found by the outside check of 0.5.0, core 8 and operator 16. The owner's choice reached the core at a poll every 100 ms, and `lowest` only once the renditions were known. By then the viewer had often joined the best.

The choice is now given as each session opens. `lowest` and a rate are also ceilings, which the core applies as soon as it hears of the renditions.

With that alone, 2 of 20 still began on the best, and we blamed a lease that came before the renditions were named. So a viewer with a choice now waits for those, for up to 3 s, which costs it a round trip. That left 4 of 20. A viewer with no peers learns of the renditions from an acknowledgement, and those never sent a newcomer elsewhere. The first now does.

Tests: `core/chosen_quality_is_ignored_at_the_start.py`, `operator/watch_starts_above_its_ceiling.py`, and the one in `client/src/quality.rs`.
