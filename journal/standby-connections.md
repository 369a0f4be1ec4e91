# A standby's connections

**The problem.** The engine first made every descriptor inside the freeze, at 53 µs a connection, and the witness added 5. The targets for a whole move are 15 ms with 1,000 connections, and 50 with 10,000.
It also refused a connection that was opening or closing, which a busy server always has.

## The design

Listeners, established connections and epoll sets are **early**: they are made in the rounds. The freeze then does one of three things for each descriptor.

| The witness's snapshot shows | The freeze |
|---|---|
| No change | Does nothing. The standby's side of the comparison is not read again either. |
| The same ends and options, but packets or data | **Renews** the connection: `connect(AF_UNSPEC)` in repair mode, and a restore in the same socket. Its options and watches stay. |
| Anything else | Closes the early one, if there is one, and makes it anew. |

**The witness is the detector of changes.** It has to read every socket in the freeze anyway. Each entry notes the snapshot in which its bytes last changed, and a socket adds its counts of packets.
That settles the three things that had kept connections out of the rounds.

- *Kernel addresses are reused.* No address is compared. If all that the witness compares is as it was when the copy was made, the copy is right. If that reasoning is ever wrong, the witness refuses.
- *Timestamps age.* The copy's clock starts from a reading that is later than the snapshot. A later packet would cause a renewal, so the peer has seen no later timestamp.
- *The copy could send keep-alives.* They wait in the target's device, which nobody reads before the release. If the copy's timer has fired, the source's has fired before it, so the connection is renewed.

An early connection has no queues, and owes no acknowledgement, so to make it sends nothing. One that is busy in a round is made all the same, and is always renewed.

**Sockets are read by BPF, options too.** The first version borrowed each descriptor and called `getsockopt` 23 times. That had two faults besides its cost.
`getsockopt` does not tell a value that was set from one that follows the host, so the witness refused every memcached, which has only `SO_KEEPALIVE`.
And while the mover holds a copy of a running process's descriptor, a close does not remove the socket from its epoll sets. A server that relies on that could be given an event for memory that it has freed. That was reasoned, not seen.

Only a frozen source is borrowed from: for unread data, and for `tcprepair.Dump` if there is data to send or the connection is not established. That needs repair mode, and so the caller's guard.

**Watches come from the snapshot too,** which replaces `fdinfo` and a `kcmp` that walked the set for each watch. The source works out the calls.
A new watch reports a ready file at once. So edges that the program has been told of, and one-shot watches that have fired, are added first. The standby then takes the set's events and throws them away, and the watches that must still report come last.
An edge is suppressed only if the copy must have the same events as the source. A connection with data to send may have more room in the copy, and its program would wait for ever for the edge that was thrown away.

## Figures

`go test ./internal/move/standby -run '^$' -bench 'Freeze$/redis' -benchtime 5x`, as root, on three virtual cores of a Xeon that the source, the target and the clients shared. The machine was busy with other work; stolen time was at most 1%.
A figure is the median of a run's moves in ms, from the stop to the release, with the witness and without the agents. A busy connection is used between the last round and the freeze.

| Design | 1,000 connections | 10,000 | Runs |
|---|---|---|---|
| All made in the freeze on one thread, by `getsockopt`, `fdinfo` and `kcmp` | 100 | not run | One |
| All made in the freeze, read by BPF, and restored on three threads | 36, 40, 39 | 257, 337, 322 | Three, in turn with the last two rows |
| Early and idle, with a witness that copies every entry on one thread | 11, 10 | 81, 64 | Two |
| **Early and idle** | **5.9, 6.2, 7.6** | **40, 27, 38** | |
| Early, and every one busy | 36, 33, 47 | 276, 326, 299 | |

The second row is today's code with `isEarly` forced to false, so it has no commit of its own. The worst move of the fourth row took 10 and 45 ms. Its gain over the third is from shared entries and several threads together, which were not timed apart.

**Early wins six to nine times for idle connections, and threads alone could not meet either target.** But **renewal gains nothing that these runs can show** over making a connection anew. It was expected to save a third.
Its profile is flat: about 12 µs of CPU at the target, in some 22 system calls, 9 at the source and the rest in the witness, and those phases follow one another. It stays because it leaves a busy connection's watches alone.

| µs a connection, in the freeze | Now | Roofline |
|---|---|---|
| Idle | 2.4 to 3.7, on three cores | 0.3 to 0.7 on one, to copy its `tcp6_sock` once |
| Busy | 27 to 45 | The study's 4.2 to dump and 8.7 to restore on one core, or 3.9 in all on four |

A client's longest wait through the real agents and containerd, by `BenchmarkStall` on the same cores, in one run of seven moves each:

| redis with | Median (worst) ms | Target |
|---|---|---|
| 10 connections | 9.7 (20) | 10 |
| 1,000 | 13 (17) | 15 |
| 10,000 | **62 (71), a miss** | 50 |

Of those 62 ms, the source's snapshot ends at about 38, the agent takes 11 more to gather its TCP state, and the target's comparison ends at 57. No run on an idle machine succeeded: its kernel had members that were not yet declared.

Left to try: send renewals in batches, so that the two ends overlap; skip the records of a socket whose raw words are unchanged; and keep the standby's unchanged watches, as its connections are kept.

## The random test

`TestRandomMovesUnderRandomKillsLoseNothing` moves a program that changes its threads, memory, files and settings, and echoes eight clients' streams under level, edge and one-shot watches.
The movers are processes. In a third of the attempts one or both are killed, at a random instant of a random step. The program checks itself, the clients check every byte, and both copies' memory is compared when nobody is killed.
The test stands in for the agents, so it kills none, and it opens no connection during a freeze. The seed fixes the choices, but not the timing.

| Long run | Result |
|---|---|
| First | Stopped at 585 moves: a round's restore gave `EINVAL` for its window. By reading, a running socket was caught with `snd_wnd` above `max_window`. Three more moves were refused because the directory changed as it was read. |
| Second | After about 30 s no move committed. A killed mover had left its code in the task's vDSO, so **every later move was refused,** and would have gone to CRIU. That code is now carried, since a signal's handler may still return to it. |
| Third | **1,000 moves, 460 kills, 2,536 connections and 1.1 GiB: nothing lost, and no refusal.** It took 333 s. |
| After the last changes | 300 moves and 135 kills, likewise. |

Neither of the first two lost anything.

## What failed, and wrong guesses

- Repair mode was to let a listener bind beside its early connections. Linux does not let a listener leave that mode. Now listeners come first, and one that changes late has `SO_REUSEADDR` lent to its connections for a moment.
- A connection whose reset had been read came back as one that had closed in good order. No call shows the difference, but `SOCK_DONE` does.
- `tcprepair` refused an IPv4 connection that was ending, for want of a way to give it a packet. Mapped addresses add nothing to TCP's checksum, so only the IP header has to change.
- The tests' clients were on the task's loopback device, and moved with it. So no test could have a packet in flight. They are now behind a device whose packets the test holds.

## Idle connections, again

With 10,000 the freeze was the source's snapshot, 22 to 34 ms, and then the target's, 13 ms. A profile of 44 ms of CPU for one snapshot had 11 in copying, 20 in describing, and 8 in the epoll set, which one thread read after all the rest.

| Change | By itself |
|---|---|
| A connection whose raw structures hash as before keeps its entry (`plan_idle.go`) | About 0.7 µs to hash, for 2 to describe. The source's part went from 28, 34, 28 and 33 ms to 21, 27, 21 and 32. |
| The target finds changed watches through their files, and keeps the others | Its part went from 13 or 14 ms to 7 or 9. |
| The source reads a large set while it reads the connections | The whole went from 39, 44 and 40 ms to 37, 32 and 40, which these runs cannot tell from noise. |

The first two together took the median from 50 and 52 ms to 39 and 37. All are `BenchmarkFreeze`, five moves a run, in turn, on three cores of a machine with a load of 80. Stolen time was about 6%.

**A wrong guess:** the second change gained nothing at first. It declined after any obstacle, and a standby always has one in the rounds, which is its stub.

**Busy connections were not made faster.** Of 240 to 270 ms for 10,000, the source took 94 to 120 before it had sent the pages, which include the buffers of every client. Then came 42 to 48 to read the connections, 16 to decode them, 50 to 55 to renew them, and 28 to 37 for the target's witness. Those follow one another. To stream the renewals would overlap them, but only where there are cores to spare.

## Not done

- A connection whose both ends closed at once (`CLOSING`), one that failed with another error than a reset, one in Fast Open's `SYN_RECV`, and one with urgent data are refused in the freeze.
- A blocking `connect` whose handshake has ended in the freeze is given its result, since a repeat would fail with `EISCONN`. At first every blocking socket in `SS_CONNECTING` was refused, but a client that connects with a timeout leaves that state for good. If a signal's handler has interrupted such a call and still runs, the repeat does fail, as by reading it does under CRIU.
- A one-shot watch that has fired is refused if its file is now ready for nothing. A TCP listener, as RabbitMQ has, stops listening for a moment to be ready.
- Options outside `file_tcp_options.go` are refused by the witness. `criu/options.go` has a longer list, by `getsockopt`, and the two are not yet one.
