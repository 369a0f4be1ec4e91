# Streaming a task's state

## The problem

A checkpoint was one slice of at most 256 MiB, sent under a fixed window of 64 datagrams after the checkpoint had ended, and
restored after it had all arrived. `heavy-rack` stalled for 440 ms and did not drain in 15 s. One limit of 30 s covered the
copy whatever its size, and none covered the checkpoint.

## Datagrams or TCP

TCP would have brought its own congestion control. It also needs another port and a handshake, fills the link's buffer in
front of the task's neighbours, and cannot run in the simulation. Datagrams stayed, with selective acknowledgements and a
window that aims at 1 ms of queue. `go test ./internal/agent/handoff/transfer -v` plays it on modelled links:

| Version | 1 Gbit/s with 0.5 ms of jitter: share of the link | A buffer of 20 datagrams: sent for each chunk |
|---|---|---|
| In flight means later than the last answer | 0.32 | 1.11 |
| One cut for each overshoot, and 1 ms of grace for reordering | 0.98 | 1.73 |
| Rounds long enough to see their losses | 0.98 | 2.34 |
| **Holes count as in flight until they are found lost, as in TCP** | 0.98 | 1.15 |

Clean links of 100 Mbit/s to 10 Gbit/s are filled, behind a queue of 1.1 to 2.5 ms. With 1% loss the share is 0.96.

## Where a 32 MiB freeze went

On a busy machine, with the state still one slice: 16 ms to make it, 94 to send it, and 10 to check it. The first move of a
process took 845 ms, most of it in the copy, where the receiver faults in fresh memory while it holds the host's lock. So:

- A task may write to a stream and restore from one. The three parts overlap, and the blocks between them are reused.
- A large state that comes as one slice is sent without a copy, and gathered off the loop. Summing it while it was sent cost a
  second trip through the scheduler, up to 40 ms on a busy host, to save 4 ms in 32 MiB, and was taken out.

The benchmark's tasks stream states of 4 MiB and more. They make and check their bytes and do not keep them, as before, so a
real task also pays for faulting in its own memory, beside the copy.

Copying ahead of the freeze was not built for Go tasks, which have no record of the pages that they change. Movers have it:
the preface is a second stream, which passes while both hosts prepare.

## Faults that the tests found

- A cancel that reached a source just after its release ended the repeats of that release. A seeded test that fails, delays and
  cancels every step found it on its first seed.
- Once a failed save no longer stopped the agent, a source could copy a state for a move that its next process did not know of,
  and that process would begin the same move again. Nothing is frozen or restored until the move is saved.

## Sharing a core, and a busy one

- **Bystanders stalled for a whole freeze**, 53 to 152 ms. Control took up to eight batches for each 200 µs that the lanes got,
  and a transfer always has another. With equal time for both, their p99 is 9 to 17 ms.
- **The window shrank for queues that were not its own.** On busy cores it fell to 16, and 2 MB took 200 ms. A quarter-size
  `large-state` had a p99 of 163 to 244 ms, against the release's 32 to 48. It now keeps any size up to 128 that it has seen pass
  within 1 ms. With that and the trip through the scheduler gone, the p99 was 30 and 34, against 34.
- **What did not help.** A transfer is bound by one core at each end, at 2.5 to 4 µs a datagram. Sending on a second core while
  the first sealed gave freezes of 69 to 80 ms, against 65 to 70. Bursts four times as long changed nothing, and a 3 ms queue
  gained a tenth at the bystanders' cost. Spreading chunks over the lanes, or larger datagrams, is what is left to try.
