# 269. Languages count in a ladder's declared rate

**How it showed.** With several languages, a rendition of 250 kbit/s raised `over_declared_rate`, whose advice to limit the encoder does not fit a ladder.

**The cause.** Each further sound track adds 64 kbit/s to a rendition, and added nothing to the rate declared for it.

**The fix.** The declared rate follows the number of sound tracks in each keyframe.

**What it cost.** Such streams are priced higher from the start, and truly.

**Tests.** `a_ladders_declared_rate_allows_for_each_further_language`.
