# 1889. Interrupted exports left their drafts behind

**Found by** the outside check of 0.5.0, among the leads of recording.

**The cause.** A draft is deleted when it is dropped, which a signal prevents.

**The fix.** An export locks its draft, and deletes any in that folder which nobody has locked. Drafts now end in `.swarmcast.part`, so that no other file is taken for one.

**Tests.** `only_the_drafts_of_exports_that_have_died_are_deleted`.
