// Package handoff keeps a host's tasks: it obeys the store's orders, hands tasks to other hosts, and saves what
// the next process must know. It is pure: a wire.Node with no socket, clock or goroutine. It sees no task's packets,
// and reaches the path that carries them only through Path and Slot.
//
// # Steps
//
// The store opens and closes a move, but is never inside the freeze. The two hosts pass the task between them.
//
//   - Source: Pending its turn to prepare. Target: Ordered. It holds packets for the task.
//   - Source: Asking. Its runtime prepares, and may send a preface of what can be copied ahead. The task runs.
//     Target: Expecting, then ready. Its runtime prepares.
//   - Source: Queued, then confirming that the target still lives. A runtime that has called Port.Converged goes on
//     with its preface meanwhile, and is then closing.
//   - Source: Copying. Freezes the task and streams its state. Holds arriving packets, and sends the target a copy
//     of each. Target: Restoring, while the state arrives. Then restored.
//   - Source: Released, for good. Forwards all that follows. Target: Starting the task, with the held packets. Once
//     it runs, arrived.
//   - Source: Or kept: the task is thawed. Target: Or refused, or after restored, discarded.
//
// A host whose tasks outlive it saves restored, released and starting before it acts on them. While it cannot save,
// it forwards packets, takes part in no move and reports nothing.
//
// # When a move fails
//
// A source that has not released keeps the task, without asking the store, when:
//
//   - a step fails at either host. The caller gets that step's error.
//   - the move is cancelled, or its freeze reaches a limit that its caller or its task has set.
//   - the target says nothing for 500 ms, or before the freeze for as long as the copy has taken, up to 10 s. The time
//     counts only while the source is reading its socket, so a flooded host can still be drained.
//   - neither host makes progress for 30 s. State that is written, sent or read is progress, so a state has no limit
//     on size or time.
//
// The unfinished step is then cancelled, and the task resumes when that step returns. A host says that it has a task
// only once the task runs again, so a failed resume at either end makes the move lost, and not aborted.
//
// A source that has released never thaws. If the target does not confirm within 30 ms, the source tells the store,
// which orders the target to run the task. A restored copy does not run if its source is gone and nobody heard of a
// release, because the source may then have thawed the task and run on.
//
// Neither host destroys the last whole copy. The source's stays frozen until the task runs on the target, and the
// target's if the source is gone. Such a checkpoint runs only on the store's order, under a later epoch.
//
// # Room
//
// If the runtime is an Assessor, three steps come before Asking. The source assesses the task, and keeps it if there is
// an obstacle. It reserves what the checkpoint needs. It then applies to the target, which admits the move, says
// "later" while other moves may free room, or refuses. A task of over 256 MiB is first lined for one of two shares of
// its source's link, and returns to that line if its target has none.
//
// # How many tasks freeze at once
//
// Tasks that are frozen together and share a CPU, a disk or a link each stay frozen for as long as all of them take.
// So a source keeps its tasks running until it can finish their moves. There is no setting.
//
//   - It starts with one. The number doubles for as long as freezes do not slow each other.
//   - When they do, it freezes as many as the bottleneck has room for. It works that number out from its last 64
//     freezes, and tries more again as they age.
//   - Short freezes do not wait. As many go together as would finish in 10 ms one after another.
//   - A freeze that hangs holds up no other. One more is let in after 250 ms or the usual length of a freeze, and
//     further ones ever more slowly.
//   - Nothing freezes while a state waits for the link. Freezes also start as far apart as states have lately taken
//     to send.
//   - A state that may be large also needs a turn at its target, which sees all its sources.
//   - A move to a target with a slow link is set aside, and delays only others to that target.
//   - Cold moves take no turns.
//   - Sources that share an uplink back off. After a state that went at under half its best rate, a source rests for
//     up to 250 ms.
//   - A source that is so short of CPU that its tasks' packets queue for over 250 ms freezes up to 64 Go tasks at
//     once, or about 64 MiB of states.
//
// Preparations overlap for as long as they take little longer than the quickest, so few wait at targets that are
// behind. They stay no more than two rounds of freezes ahead.
//
// A source learns from freezes that end. So its first few may take several times as long as they would alone, and
// more of them do if their lengths vary widely and their sizes do not say why. "perch drain --parallel" sets an
// upper bound.
//
// Tasks that have a size are admitted by what the host has free, and not by their times. The rules about links still hold.
//
//   - A source freezes one at a time for a standby. For CRIU it freezes two if it has eight cores. So does a target for either.
//   - Two prepare at once. Up to eight do while half the cores are idle, and they have under 512 MiB left to send.
//   - A target prepares one small arrival for each of its cores, and at least two. Further ones wait as if for room.
//   - A freeze or preparation that hangs lets another in after 2 s.
//   - The largest copies start first, and the task that sends most while it waits freezes first.
//
// # Sending the state
//
// A preface or state of over 1 MiB moves to a conduit, past the loop, and returns to datagrams if that fails or stalls.
// Prefaces keep to the leader's cap, and pause while a frozen task's state waits for either host's link. Small ones also pause
// while a standby has its turn to freeze at either host, for 100 ms at most.
// A runtime may also ask for a bypass, and send its preface by that itself. It counts those bytes for its agent, and asks before it
// sends more, so the same cap and pauses hold.
//
// The rest travels in datagrams with selective acknowledgements. The window grows until it adds 1 ms to the round trip
// or overflows a buffer, so a transfer fills the link and delays other tasks' packets by about that much. A source
// whose timers usually fire over 4 ms late is starved of CPU, and its round trips say nothing of the link. It
// excuses that delay, and its freezes do not wait for the link.
//
//   - Datagrams in flight: 2.6 MB, which is 10 Gbit/s over a round trip of 2 ms. Beyond it: The sender waits.
//   - A streamed state in memory: About 4 MiB at each host, and up to 32 that are in a conduit. Beyond it: The writer waits.
//   - Held packets: 16 MiB a task, 64 MiB a host. Beyond it: Packets are dropped, and their senders repeat them.
package handoff
