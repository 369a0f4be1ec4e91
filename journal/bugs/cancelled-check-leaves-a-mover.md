# A cancelled check left its mover running

**Found by** the test of random commands, with seed 3.

**How it showed.** A move was cancelled while the source's mover was starting, and the container was then deleted. The mover stayed, with no task.

**Cause.** A mover that is started for a check ends with that check. But `mover.Serve` begins no step whose caller has hung up, and no `resume` or `discard` follows a check.
So the mover waited for the task's next step, which for a deleted container never comes. It kept its memory, and its place among the checks that the host has room for.

**Fix** (`mover/socket.go`). Such a check is called all the same, with a context that is cancelled already. The mover then ends without looking at the task.
The rule is there to keep a dead agent's step from undoing its successor's, and a check changes nothing.

**Wrong guess.** The test had taken the mover for an effect of its own hold, and passed over it. Any start that is slower than a cancellation does the same.

**Cost.** None.

**Tests.** `TestAMoverEndsIfItsCheckIsCancelledWhileItStarts`. The random tests again fail for any mover that is left.
