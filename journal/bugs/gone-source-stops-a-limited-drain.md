# A gone source stopped a limited drain

**Found by** an independent test of the core.

**How it showed.** A drain with `--parallel 1` had a move from a dead host to a hung one. Once the first was stated off, no other host was drained (`gone-source-stops-a-limited-drain`).

**Cause.** The leader looked for stalled moves in each host's list, which is emptied when the host goes, while the move still counted as open.

**Fix.** It also looks at the moves that gone incarnations left. Logs replay as before.

**Test.** `TestAMoveFromAGoneSourceToAHungHostDelaysNoOther` fails without the fix.

**Cost.** While some host is silent, each drained host that has left such moves costs a pass over the open moves every 100 ms. That was not measured.
