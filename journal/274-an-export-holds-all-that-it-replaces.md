# 274. An export holds all that it replaces

**How it showed.** `export --output match.mp4` went on in `match-2.ts`, and replaced another video of that name, which nobody had named to it.
After the log's last run had been deleted, an export replaced the earlier one, which was that run's only copy. And after a power cut had left zeros in the log, it refused to replace an earlier export though nothing was lost.

**The cause.** [Entry 251](251-an-export-replaces-nothing-until-it-is-whole.md) guessed from the state of the log whether the old file held more.

**The fix.** It compares them. A file is replaced only by one that begins with all of it. That takes the place of the rules about flaws and retention.

**What it cost.** The old file is read once. To put another stream, rendition or format under a name that is taken, delete that file first.

**Tests.** `an_export_replaces_only_a_file_that_it_holds_the_whole_of`, and `the_second_part_of_an_export_does_not_replace_another_video_of_that_name`.
