# 2551. A confirmed deletion left a recording that was behind a link

**Found by** the third outside check, as a lead.

**The cause.** An operator who moves a match to another disk leaves a symbolic link in its place. The deletion removed the link, answered 200, and left the video.

**The fix.** A folder that is a link, or holds one, is refused with 409 and the link's path. At the other server it is the warning `stream_failed`. Following links was the other choice, but one can lead to a folder that holds more than this match.

**The test** is `a_recording_that_is_behind_a_link_is_not_said_to_be_deleted`.
