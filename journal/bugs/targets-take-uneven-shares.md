# A few targets took most of a drain

**Found by** drains on separate machines. In `two-sources`, one of two targets took 84 of 100 tasks, with 20 moves open on 4 cores.

**Cause.** The leader chose a target last once a move to it had taken four times the usual time, and for four times as long again. That suits Go tasks, whose moves are alike and take milliseconds.
A container's move takes seconds, and its length follows its size and its source's queue. So one move of 8 s barred a target for half a minute, and nothing bounded what the other took meanwhile.
In the simulation, one restore of 4 s among 200 moves split them 167 to 33.

**Fix.** Such a move now counts only as one more crowd of awaited tasks, and a task that has a size counts double in a crowd. A target prepares one small arrival for each core.
The same scene then split 100 to 100. In `whole-rack`, 59 of 60 targets took 43 to 58 tasks, and one that lost 43% of its time took 33.

**That fix was not whole.** When `whole-rack` lost its leader, 12 targets took about 140 tasks each and 43 took under 30, and the drain had not ended after 180 s.

- **A source that held moves for busy targets asked for more,** so all of a drain's remaining moves were opened within seconds, and each was bound to its target. In the simulation, 12 sources had 300 open. A source now asks for none while four wait to be admitted.
  A choice that is wrong for some seconds then concerns only those seconds' moves.
- **A new leader starts some tasks before it knows their sizes,** and those still barred their targets. The rule now goes by the task's kind.
  That this is what barred the 43 is an inference from their counts: three simulated scenes did not reproduce it.

## Two smaller faults

**A drain's first move waited 1 s** for the survey of all its tasks. That decides only the order of a plan, and of tasks over 256 MiB. Other drains now start each task when its own check ends.

**The leader could say that a host had no room,** for a moment. It subtracts an arrival from the host's last report, which may have counted that task already. It now asks for a new report before it says so,
and a host no longer reports a measurement during which a move ended.
