# 480. A file that the caller opened was emptied

**How it showed.** `export --output /dev/stdout >> season.ts` emptied `season.ts` first. So did `watch`, also with `/dev/fd/3`, and `--events /dev/stderr 2>> log` emptied the log.
Given a link to `/dev/stdout`, `watch` renamed the file, said that it had kept it, and then emptied it under its new name.
Given a link to a file that was not there yet, `export` replaced the link, so the video went to the wrong disk.

**The cause.** [Entry 277](277-watch-keeps-an-earlier-recording.md) left such names to be created as before, and Linux opens the file behind them anew. They were known only by the name that was typed.

**The fix.** They are opened for appending, and symbolic links are followed to tell them. `export` follows a link to its end even if nothing is there.

**What it cost.** A caller who wants the file emptied must do so itself, as `>` does.

**Tests.** `a_file_that_the_caller_opened_is_added_to_and_never_emptied` and `an_export_follows_a_link_to_a_file_that_is_not_there_yet`.

**Later.** Only a link in the last part of the name was followed. With `d` a link to `/dev/fd`, `--output d/1 >> season.ts` still renamed the file and then emptied it. The folder's real name now counts too, and the first test has that case.
