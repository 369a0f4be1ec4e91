# What the end of a stream proves

## The problem

A review showed three ways in which a stream told its caller something false. Each became a failing test first.

1. A stream's first messages rode with its opening. If the peer took them and died before its answer arrived, the
   dialer sent them again to the restarted copy, and was never told (`TestFirstMessageReachesOneCopyOnly`).
2. "No such stream" stood in for a lost last acknowledgement. A peer whose reset was lost says the same, so three
   messages vanished from a stream that ended with no error (`TestLostResetIsNoAcknowledgement`).
3. `CloseSend` and then `io.EOF` was the documented proof of delivery. If the peer had closed first, EOF came at once
   (`TestNoEOFForAMessageThatThePeerDropped`).

All three took the absence of something for evidence.

## The opening

| Option | Why not |
|---|---|
| Fail the stream whenever a challenge comes from a later epoch | Every first dial to a task that was ever restarted would fail. |
| Fail it only if the opening was sent twice | The host retries packets too, so one sending can reach two copies. |
| Let the new copy state its age, and fail the stream if the dial is older | It needs clocks, which stand still in freezes, and misses an old copy that is not yet fenced. |
| Take the epoch from the host's cache | Streams take no signal from the mapping layer, and a miss has no epoch. |
| **Send no data until a challenge has named the epoch** | Chosen. |

The first echo now takes two round trips, as it does with TCP. The hello leaves no state at the peer, so a lost or
repeated one costs nothing, and a restarted task no longer needs a cookie of its own. We did not keep the short way for
peers that were heard from lately: new streams mostly go to new peers.

## The close

A record of cleanly ended streams, like TCP's TIME_WAIT, was the first idea. It must expire, and after that a long
partition turns a delivered stream into an error. It would also be new state in checkpoints.

In its place the end that finishes first stays an ordinary stream, and repeats *done* until the peer says *gone*. It has
nothing left to learn, so no ending is an error to it, and *gone* never stands for an acknowledgement. The price is one
more packet for each stream. `TestLostLastAcknowledgementIsNoError` now loses that acknowledgement for ten minutes.

`Conn.Receive` holds EOF back after `CloseSend` until everything is acknowledged. Callback tasks get the same fact from
`Delivered`. A separate `Flush` call was the alternative, but it would have left the documented recipe false.

## Peers that have gone

Deleted clients left their streams behind, and at 131,072 a server refused everyone. A dial to a deleted task hung.

| Option | Why not alone |
|---|---|
| Reset every stream when a task is deleted | A lost task sends nothing, and resets get lost. |
| A keepalive timer | An idle agent would wake, and 40,000 streams would probe together. |
| Have the host tell every task of every deletion that it hears of | It hears only of cached tasks, and would have to search its tasks for each. |
| **Give a packet back when a router says that its peer is nowhere, and let new streams probe old ones** | Chosen. |

A leak grows only with new streams, so they pay for it: each looks at two old ones. Nothing is probed within ten
minutes unless the task is half full.

## An error follows all that was acknowledged

A paused stream used to keep its error until the task had read. That hung a task that waited for `Writable` or `Delivered`, and each exception for one of those dropped acknowledged messages.
Three bugs were open. A `Conn` had none, since it took everything through the pause. Now every stream does, which deletes the saved error and its bit in checkpoints.
The cost is that a paused task may get a last 1.2 MiB. The simulation's rule `Acknowledged` breaks at the first seed without it.

## Room for large messages

Half-received messages were outside the task's budget, so 80 streams held 80 MiB. A stream now reserves a large message's length, from 32 MiB, or waits in line.

| When the room is full | Verdict |
|---|---|
| Always admit one more | Not enough. A dead sender can hold that place too, and an idle stream has no timer. |
| Share one budget with queued segments | Not built. The streams in line would fill it, and only one message would arrive at a time. |
| Admit one more once the last has not grown for 2 s | Built. Memory then grows by at most 1 MiB in 2 s, and only while each new sender stalls too. |

`Send` still takes one message on each stream past the budget. Refusing it while `Full` is false would lose the replies of tasks that follow the manual.
