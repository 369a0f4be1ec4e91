# Carrying gigabytes between agents

## The problem

States travelled in datagrams, on the loop that carries tasks' packets. Their window shrank whenever a round trip was 1 ms above the shortest, so it took any varying delay for its own queue.
32 MiB took up to 42 s where TCP took 0.7. Copying memory ahead then turned megabytes into gigabytes, with several copies open at once.

## Datagrams or TCP

Both agents share three cores of a busy machine, on loopback. Each figure is the range of three runs, made in turn, unless only one is given.

| | Datagrams | TLS over TCP |
|---|---|---|
| `BenchmarkStreamOf1GiB`, Gbit/s | 6.2 | 10.4 to 11.8 |
| Its CPU seconds, for both agents | 2.8 | 1.5 to 1.7 |
| The longest freeze for 32 MiB, with a delay of 0.5 to 2.5 ms each way | 2,567 to 3,416 ms | 84 to 97 ms |
| Draining 24 such tasks with no delay, which the CPU binds | 1.6 to 2.2 s | 1.6 to 1.9 s |
| Draining 100 tasks of 256 KiB, which stay in datagrams, beside 100 MB/s of traffic | 1.6 to 2.0 s | 1.6 to 1.9 s |

The harness delays a connection's bytes, but has no congestion window, so the third row flatters TCP. `state-crawls-when-delay-varies` delays real packets:
the move takes 535 ms, where a bare copy by TCP takes 379.

The roofline is the cipher and the kernel's copies. AES-GCM is 31% of the CPU, system calls 32%, and our own copies 19%. Kernel TLS could save some of the last two, but these kernels lack it.

| Change, by itself | Effect |
|---|---|
| One system call for a piece's 16 records | 10.4 to 11.8 Gbit/s is 8.6 to 9.7 without it |
| A 128 KiB buffer for reading | None. Removed by "Read a conduit without a buffer, which gained nothing". |
| BBR in place of CUBIC | Up to a tenth slower, but see below |

`copy-delays-its-neighbours` sends 256 MiB through a port of 1 Gbit/s with 100 ms of buffer, which ignores DSCP. One run each:

| | The move | A neighbour's median echo | Its worst |
|---|---|---|---|
| Datagrams | 2.56 s | 3.6 ms | 21 ms |
| CUBIC | 2.50 s | 20.7 ms | 53 ms |
| **BBR; chosen** | 2.83 s | 3.4 ms | 49 ms |

So on a steady link the datagrams were the kinder, and no slower.

## Why both stay

TCP alone would cost a small state a handshake, break firewalls that were set up for 0.4, and put a timeout of 200 ms inside a freeze. So a stream is bytes at offsets, which either way may bring.
It begins in datagrams. At 1 MiB the target offers a ticket, and the stream changes over when the connection is open. If that breaks, or delivers nothing for 20 ms and eight round trips, datagrams go on from the last
confirmed byte. No move waits for a connection or fails with one, and whether a host lives is still judged in one way. Without TCP, varying delay is as slow as before.

A connection serves one move, so there is no pool to keep or to rekey. It rests on the datagram key and not on hosts' certificates, which a revoked machine would still have.

Wrong guesses:

- That leaving the loop was free. The datagrams' last retransmission timer stayed due, and the loop spun: 2.3 s of CPU for a GiB.
- The first cure for that took the sender's lock twice, and hung the agent at the first lost chunk.

## Rounds

A task may wait seconds for its turn to freeze, and all that it writes meanwhile would be copied in the freeze. Ending the step and calling the mover again would have needed a third stream.
Instead the mover says that it has converged, and goes on copying while the move takes both hosts' turns. Several MiB lie in pipes and sockets, so a mover flushes each round. Otherwise a small round would seem to take no time.

## Who may copy

Two copies of over 256 MiB share each host's link, each way. A source asks with a share in hand, and returns it if the target is busy, so two hosts never wait for each other. It reserves no memory while it is in line,
or small tasks would be refused for room that nobody uses. The number two is reasoned, and not measured.

Smaller tasks went through the limiter for preparations, which takes them all to be equal work. Containers' preparations differ, and that passed for a queue. In simulated time, 45 of 0.3 to 1.2 s each took 25 to 29 s.
With four always let in they take 7 to 9.

## A cap, and progress

Slowing a frozen task's state to a cap would trade the operator's bandwidth for the tenant's stall. So it is charged afterwards, to the rounds and freezes that follow.
The cap rides on each of the leader's orders and probes, and not in a move's order, so a change reaches open moves within 200 ms. A host's unused part goes to no other.
Progress rides on hosts' reports of their room, and is not replicated: it would be a write for each host and second.
