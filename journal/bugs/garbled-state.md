# A state once arrived garbled

**Found by** an independent test of trees under Podman, with four moves at once and many cancellations. One freeze in about 900 failed at its target with `archive/tar: invalid tar header`, and the task ran on at its source.

**The cause is not known.** The bytes had changed or slipped somewhere between the two movers. The network's part of that way is sealed, but two pipes and the agents' buffers are not. The same fault inside a page would have passed unseen.

| Suspect | What was done | Found |
|---|---|---|
| A block that is recycled too early, or twice | Two readings of `transfer`, the conduit and the pipes | Nothing |
| A step that is repeated on a stream which it has begun | Reading | `Restore` is never repeated. |
| A descriptor that is closed twice, so that another file takes the pipe's number | Each `close`, `read` and `write` that gave `EBADF` was traced, in that test (12 moves), and each such `close` in the engine's tests of trees | Only `close(-1)`, by reading |

**What protects a move now.** Each entry of a preface or state has the CRC-32C of all names and contents so far, and the target's mover fails its step at any difference. So such a move aborts, and says `it has changed on its way between the movers`.
The sum is in a field of the header that release 0.6 neither fills nor reads.

A review of the records then listed what lies outside the movers' streams. From cluster version 0.8 each such part has a CRC-32C of its own, and a difference aborts the move:

| Part | How a target knows that it has one |
|---|---|
| The preface's head, the task's peers and aliases, and its connections with their queued bytes | A bit in the head |
| The records that a container's engine sends | A tab after their JSON |
| The trailer, with the numbers of the task's packets and those that await receipts | Two bytes that no earlier trailer begins with |

This page used to name a Go task's state too. That was wrong: its checkpoint has always ended with a CRC-32C. Only its trailer had none.
One sum over each whole stream was the other design. It would pass over every page a second time, and a target need not read a preface to its end. The stream of a mover that is not Perch's own is that mover's to check.

**One hazard was removed.** A standby's source kept a stream after its buffer had gone back to a pool, so a late write would have entered another stream before its checksum was taken. No such write was found. It would now fail.

**Cost.** One pass at each end, with the processor's own instruction. It was not timed. The other parts add about 30 bytes to a move.

**Tests.** `TestAStreamThatChangesOnItsWayIsNotTaken`, `TestNoPartOfTheAgentsIsTakenWithAnotherBit`, `TestAParcelThatChangesOnItsWayIsNotTaken`, `TestAMoveAbortsIfAnyByteOfItsTrailerChanges` and `TestAStreamThatIsKeptCannotWriteIntoAnother`.
