# Streams that travel

## The problem

A stream's state crosses the network inside the freeze, and the freeze is the headline stall. A hot task has
40,000 streams, nearly all idle. Recovery must also be no better than TCP's, or it would hide the packets that
the mapping plane loses.

## Own protocol

QUIC and a userspace TCP were not built. The need was for logic with no clock or goroutine, whose whole state can
be written as a few bytes. Segments are numbered and never cut again, so a selective acknowledgement is a bitmap
and a retransmission is the same buffer.

A stream is split in two. What an idle one needs is 120 bytes. Queues, timers and recovery state are borrowed
from the host while something is in flight.

## No reordering timer

RACK arms a short timer when it sees a gap. That is a retransmission timer under 200 ms, so it was left out, and
the rule is applied only as acknowledgements arrive. With time alone, a fast stream would use up its window within
the 20 ms allowance and then wait 200 ms for every loss, so 16 overtaking packets count too. Linux's 3 was not
tried: one 8,000-byte message that overtakes another during a move is 7 packets. The price is that a loss among a
transfer's last 16 packets takes a timeout.

## A clock that stops

Shifting every deadline on a thaw was not built, since it visits every stream. Each task has its own clock and its
own heap of timers behind one timer of the agent's, so a freeze stops one timer. Silence is counted in timeouts and
not in time, so a host that was itself paused for hours does not end its streams on waking.

The peer's clock does not stop, and it times out during a long freeze. The receiver's count of useful
retransmissions lets it undo that. In `TestSenderRecoversAtOnceAfterItsPeersFreeze`, 500 messages queued over 5 s
are all echoed within 15 ms of the thaw, on a 2 ms round trip.

## Data with the opening, and replays

| Option | |
|---|---|
| Always shake hands first | Not built: a round trip more in every new stream's first message. |
| Remember closed streams for a time | Not built: a packet can be replayed at any time. |
| Remember a floor for each dialer for ever | Not built: it grows without bound, inside the checkpoint. |
| Floors, and a challenge once any was forgotten | Chosen. |

A task that has forgotten once challenges every opening from then on. Dialers could keep the cookie to save that
round trip; that is not built.

## The index

Maps were ruled out for their iteration order and for the hashing that a restore would do. The first version was
one sorted slice, on the guess that shifting it would take about 5 µs. With 40,000 streams, opening and ending one
more took 72 µs. Pages of 128 entries brought that to 1.2 µs, and a restore still only cuts one slice into pages.

Restoring 40,000 streams took 5.7 ms, about a third of it in reading varints and a fifth in clearing memory. A
one-byte fast path in the reader made it 4.5 ms. Decoding each stream on first use would remove most of the rest;
it is not built.

## Bulk transfer

One stream over loopback carried 235 to 270 MB/s. The profile had 64% of all CPU time in system calls, most of it in
the sender's `sendmmsg`. The protocol alone moves 2 GB/s. UDP segmentation offload in the transport is the next step.

## Bugs found

| Bug | Found by |
|---|---|
| The answer to a packet for an earlier epoch carried that packet's stream number. Numbers start again with each epoch, so it could reset a live stream. | The whole-system simulation. The streams' own property test restarted tasks only before any traffic; `TestEarlierEpochsCannotTouchNewStreams` now covers it. |
| `Agent.Err` selected between two channels that were both closed, so a replaced host sometimes reported no error. | `TestSwitchedOffHostStops`, on its third run. |
| A message could be added to a segment that had already been sent, just after a challenge, and be lost. | [Two of three million simulated seeds](simulation.md#what-millions-of-seeds-found). |

## What a stream costs, measured once

From `go test -p 1 -run '^$' -bench . ./internal/gotask/stream ./internal/gotask/guest ./host`, on a shared 32-core Intel Xeon
virtual machine with Linux 7.3.

| Measure | |
|---|---|
| A 200-byte message and its echo, protocol only | 0.43 µs, no allocation |
| The same between two agents over loopback, with blocking calls | 71 µs |
| One stream over loopback, encrypted, in 64 KiB / 1 MiB messages | 660 / 440 MB/s |
| Freeze, restore and resume of a task with 4 streams and 4 KiB of state, without the network | 7 µs |
| 40,000 idle streams: save / restore / size | 1.8 ms / 4.5 ms / 16 bytes each |
| Memory of an idle stream | 120 bytes, plus 24 in the index and 40 for its peer |
| Memory of a task that has never had a stream or a timer, beside the agent's record of it | 112 bytes |
