# A deadline kept a crawling target for its cold move

**Found by** an independent test of the fixes to drains.

**How it showed.** A target received 10 Mbit/s, and another was fast. The live move was cancelled for the deadline, the cold move went to the same target, and the deadline was missed: `deadline-keeps-a-crawling-target-for-its-cold-move`.

**Cause.** A cold move keeps a target to which the live copy was still flowing, and any flow counted.

**Fix.** It counts only if the host's files would arrive in the time that is left, at the speed that has been measured.

**Cost.** If the source's own link is the slow one, the cold move tries another target for nothing. It would have been late at either.

**Test.** The script.
