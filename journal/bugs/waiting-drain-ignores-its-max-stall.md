# A drain that only waits ignored its greatest stall

**Found by** independent tests of the operator's tools and of the core, in 0.7.

**How it showed.** Under `perch drain --mode wait --max-stall 200ms`, a scheduler's move froze its task for 3 s and committed: `waiting-drain-ignores-its-max-stall` and `waiting-drain-ignores-its-greatest-stall`.

**Cause.** A move took its limit from the drain that may move the host's tasks, and a drain in that mode moves none.

**Fix.** A move that sets no limit takes the least of all its source's drains. So does another drain's move. At first its dry run did not, as a second independent test found: `dry-run-ignores-another-drains-max-stall`.

**Test.** `TestADrainThatOnlyWaitsLimitsOthersStalls` fails without the fix.

**Cost.** The rule is replayed, so it needs edition 6.
