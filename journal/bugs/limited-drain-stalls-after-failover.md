# A drain with `--parallel` stalled for good after a change of leader

**Found by** an independent test of moves and forwarding.

**How it showed.** A host that the drain had called safe was uncordoned and back at work. The leader changed while moves off it were open. After 33 s, 18 or 19 of another host's 20 tasks were unmoved, with no move open (`limited-drain-stalls-after-failover`).

**Cause.** The new leader counted the open moves of all the drain's hosts, but a drain is not told when a finished host's moves end.

**Fix.** It counts only the hosts that it is still emptying.

**Tests.** `TestALimitedDrainOutlastsAFailoverBesideAFinishedHostsMoves`, which was written later, and fails with the old count put back. The script holds.
