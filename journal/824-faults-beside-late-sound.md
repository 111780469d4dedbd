# 824. Faults beside an ffmpeg for late sound

[A late track may have an ffmpeg of its own](821-an-ffmpeg-for-late-sound.md). Each fault below was tried once before and once after, on 30 s of two languages, of which one began at 4 s.

| Fault | Before | After |
|---|---|---|
| That ffmpeg hangs | The track had not come back 20 s later, and there was no warning | It is back in 7.6 s, with `ffmpeg_restarted` |
| It is killed | A gap of 1.1 s, with no warning | A gap of 1.5 s, with that warning |
| The origin is stopped for 9 s | A viewer was given 5.7 s of the track's backlog as new, and its timestamps went back by that much | They go back by 0.2 s, as a viewer closes the gap |
| The first language is the late one | It was listed last. The two changed places when ffmpeg was replaced, or a standby that began later took over | It is listed first from its start, and nothing changes then |

**The causes.** It counted as hung only once 2,048 pieces awaited its pipe. It was given input that the ladder dropped as a backlog. Its track was added at the end of the program map.

**The fixes.** It has the same watchdog as the ladder's ffmpeg, and gets a piece only if the ladder does. The map lists sound in the input's order.

That order renumbers the tracks when the first begins, as it does with no ladder. So a viewer's MPEG-TS now leaves each language on the PID that it had, and lists them in the stream's order.

**The cost.** The recording no longer has such a track's backlog, just as it has no other's. A hung ladder now holds that track up too.
Tracks that do not each have a language of their own still change PIDs when the first begins late, and their timestamps may overlap there by about a second.

**What held.** Stopping that ffmpeg for 4 s lost nothing. A standby with the same late track took over with both languages.

**The tests** are `an_ffmpeg_for_late_sound_that_crashes_or_hangs_is_replaced_with_a_warning`, `a_backlog_is_dropped_from_late_sound_as_it_is_from_the_rest`
and `a_first_language_that_begins_late_is_listed_first_and_leaves_the_other_its_pid`, with real ffmpeg.
