# A spread drain waited a whole share before each retry

**Found by** an independent test of moves and forwarding.

**Symptom.** One task, drained `--over 12s`, failed three checkpoints. Its moves began at 0, 12 and 24 s (`spread-drain-retries-late`).

**Cause.** Every start was charged to the pace, retries included.

**Fix.** In a spread drain, a task whose move was aborted goes first once its back-off has passed, and is not charged again.
Giving its share back was rejected: the pace forgets time that it has not used, and another task could take the place.
Tasks that merely had no target still wait their turn, or all would start at once when one appears.

That left the script failing in another way. The drain gave the task up after three failed checkpoints, which now came within
2 s. That is too hasty for a program that says "not now", so it takes five, over about 6 s.

**Test.** `TestARetryDoesNotWaitForAShareOfTheSpread` fails without the fix. The script's drain now takes 3.9 s.

**Cost.** A task that can never be checkpointed is frozen five times, not three.
