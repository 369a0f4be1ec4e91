# A state once arrived garbled

**Found by** an independent test of trees under Podman, with four moves at once and many cancellations. One freeze in about 900 failed at its target with `archive/tar: invalid tar header`, and the task ran on at its source.

**The cause is not known.** The bytes had changed or slipped somewhere between the two movers. The network's part of that way is sealed, but two pipes and the agents' buffers are not. The same fault inside a page would have passed unseen.

| Suspect | What was done | Found |
|---|---|---|
| A block that is recycled too early, or twice | Two readings of `transfer`, the conduit and the pipes | Nothing |
| A step that is repeated on a stream which it has begun | Reading | `Restore` is never repeated. |
| A descriptor that is closed twice, so that another file takes the pipe's number | Each `close`, `read` and `write` that gave `EBADF` was traced, in that test (12 moves), and each such `close` in the engine's tests of trees | Only `close(-1)`, by reading |

**What protects a move now.** Each entry of a preface or state has the CRC-32C of all names and contents so far, and the target's mover fails its step at any difference. So such a move aborts, and says `it has changed on its way between the movers`.
The sum is in a field of the header that release 0.6 neither fills nor reads, so a move to or from 0.6 is not checked. Nor is what lies outside the movers' streams: a Go task's state, and the agent's part of a container's.

**Cost.** One pass at each end, with the processor's own instruction. It was not timed.

**Test.** `TestAStreamThatChangesOnItsWayIsNotTaken`.
