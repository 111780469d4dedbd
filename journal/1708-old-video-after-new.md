# 1708. Old video was exported after new

Found by the outside check of 0.5.0, recording 11. An export gave pictures `1100-1749 0-249`.

**Cause.** A run whose input had been deleted was placed by its process's start.

**Fix.** Its cover shows that it is older than all input, so it is read first. The cover stays for as long as its log.

**Test.** `export_puts_old_video_after_new.py`.

**Cost.** None is known.
