# The record's checker, after its false alarms

`holds-record-under-faults` raised five kinds of false alarm. An independent tester changed its checker, and a developer who had not written the change compared it with the old one.

**Verdict.** Each new excuse is justified, but four reached further than their evidence, and the load had grown lighter. With the mends below it is as strict as before in everything but those false alarms.

| Rule | The tester's change | Review |
|---|---|---|
| G20: a live source keeps the checkpoint | Excused if the target ran the task after the source's last freeze | An earlier move there and back could supply that evidence. The source must now not have resumed it since. |
| G22: a safe host has no task | Ignores a move to an incarnation that has ended, and forbids its commit | Sound. |
| B3: no message waits 2 s | Excused all time before its peer's restart | That also hid stalls before the loss. The excuse now begins at the loss, or when the old copy last ran. |
| E8: no message reaches two copies | Allows a checkpoint's first delivery of a message from before its freeze | A stream could go back to the old copy, or on to a third. Neither passes now, and E8 has two planted errors. |
| G1: every message arrives | Records a `Conn`'s error after the peer's clean close | Any error then excused lost messages, even one that no rule examines. Only the four that are examined are recorded. |
| The load | One move in ten was cold, and fewer tasks were quick | A cold move now comes beside the live one, and two tasks in three are quick again. |

The default faults, seed and times are unchanged.

**Runs.** With the default faults it held over 577 moves and 34,375 messages, and caught 14 planted errors. With `HOSTS=dead_target` it held over 562 moves, and caught 15, those of G20 and G22 among them.
The excuses of B3 and G1 have no planted errors, and were checked by reading.

## A source that had died long before

An independent test of the store once saw G20 broken, in 1 of 852 moves, and did not keep the record. It suspected that a source had given up its copy to [a target's claim](bugs/checkpoint-delivers-a-message-again.md).
That guess was wrong. `TestASourceKeepsItsCopyUnlessTheTargetRanTheTask` passed with the claim and without it, and failed when the claim was made to go before the task had resumed.

The checker took a source to be alive if it had had no fault for 8 s before the request. But a store that is away hears of a host's new agent later than that, and may first begin a move from the dead one.
With the store down for 10 s at a time while agents were replaced, the first run gave the same alarm: the source had been killed 8.4 s before the request, and registered 14.5 s after it.
The first sighting had long outages of the store too, but without its record that is only the likely cause.

G20 now also excuses a move if, during a fault, another agent had replaced the one that last ran the task on the source. The same record then holds, and fails again once that agent's start is taken out, which is a planted error.
