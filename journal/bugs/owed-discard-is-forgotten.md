# A discard that a resident mover was owed was forgotten

**Found by** an independent test of the change that has a fresh agent end given-up copies. The release has no resident mover.

**How it showed.** A host was stated off while its agent and mover were down. The agent returned first, was fenced and started afresh. The mover never got its `discard`, and the container ran on.

**Cause.** An ending outside a move was saved only if the device was open. A fence just after the start comes sooner, and a fresh agent never opens it. The record was removed, and the debt was only in memory.

**An attempt that was undone.** The agent saved the ending in both cases, and did no more. That ended a live task in 8 of 8 runs (`owed-discard-ends-the-restarted-copy`):
the task was restarted on the same host under the same container id, and the mover then returned and got the old copy's `discard`, which names no epoch.
The script had failed once in 8 runs before that too. Probably the device was open in that run, so that the ending was saved; this was not checked.

**Fix.** The ending is saved before the record goes, and a discard now comes before a later copy is attached, or not at all (`netns/owed.go`).

- ADD and `perch run --address` read the agents' notes, and wait while a discard of an earlier epoch is owed. They go ahead if the old copy needs none: its container's id has been given to the new one, or its `perch run` stops it.
- An agent gives no discard while the machine has an attachment of a later epoch. It logs that, and forgets the debt.
- A lock keeps the two apart while a discard runs.

**Rejected.** Holding back every restarted copy would stop a container from restarting under its own id while the mover is down, for a discard that has nothing left to end.
Attaching the copy and keeping it cut off does not help, since the mover would still end its processes.

**Tests.** `TestOwedDiscardOutlivesTheAgent`, `TestOwedDiscardSparesTheRestartedCopy` and `TestLaterCopyWaitsForADiscardThatCouldEndIt`. Each failed without its part of the fix. Both scripts hold.

**Cost.** One small file for each such ending, in the format that there was, and a look at a directory in each ADD of an address.
While the mover is down, such a task cannot be restarted on that machine under another container id: ADD fails with code 11 after 25 s.

**Left, by argument only.** An agent that is down holds nothing back while another on its machine answers, since it may have gone for good. If the task is restarted on the other meanwhile, the old container gets no discard.
A move program's `discard` that outlives its killed agent holds no lock.
