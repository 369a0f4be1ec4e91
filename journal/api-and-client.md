# The API and its client

Figures are from a 32-core Xeon VM that was running other jobs.

## One service for gRPC and curl

The API must serve both. One connect handler speaks gRPC and JSON on the replica's port, which is also its
locator. grpc-go behind a JSON gateway was not built: it would be a second server to secure and to limit. The
price is that curl cannot read `Drain` and `Watch`. grpcurl and curl were both run against the result.

Outcomes are values in the answer, not RPC errors, because a transport can invent `UNAVAILABLE` or
`DEADLINE_EXCEEDED` but never a `Result`. connect's JSON codec ignores unknown fields, so a misspelt
`expectedVersion` would have removed a guard. Ours rejects them.

## Refused or unknown

A refusal is about one attempt, but a caller asks about a request. An attempt that is stuck in a paused leader can
commit after a later one was refused. So:

- The store puts every refusal through its log, under the request id, except "no majority" and "overloaded".
- The client connects before it sends, so it knows which attempts left. Once one may have, only an answer from the
  log ends the call as anything but unknown.
- An id from the caller counts as already sent. A scheduler that always brings its own ids therefore sees unknown
  where refused would be true. A flag that says "first try" was not built, since getting it wrong is unsafe.
- A write in doubt stops after five minutes, because the store forgets ids after ten.

## A leader that dies silently

Without a FIN or RST, HTTP/2 pings take 10 s to notice. A short deadline on each attempt (not built) cannot tell a dead
leader from a 5 s freeze. Instead, while a call is slow, the client holds `GetLeader` open on the replicas, which answer
when the term rises. With a successor already elected, `BenchmarkSilentFailover` takes 122 ms on average and 162 ms at
worst, of 30. The first 100 ms are the wait before polling, which overlaps a real election.

The first version gave each poll a deadline, and dropped the connection when it passed. That was meant to clear dead
connections early. Under a herd it fed on itself: handshakes made replicas slow, and slowness made more handshakes.
`BenchmarkHerd` starts 2,000 clients against five servers, all in one process on four cores:

| Version | Pace | Time | Connections for each client |
|---|---|---|---|
| Deadlines; mean of 3 runs | 100 ms | 164 s | 121 |
| Deadlines; mean of 3 runs | 1 s, for hosts | 8.5 s | 5.3 |
| No deadlines; 1 run | 100 ms | 10.5 s | 5.5 |
| No deadlines, and polls 2 s apart; 1 run | 2 s, for hosts | 3.1 s | 2.3 |

The least possible is 1.8: one replica at random, then the leader. A poll no longer drops a connection; a
higher term drops the old leader's. A herd of 10,000 was not measured here.

The client's times came out as follows.

| Role | A call is slow after | One follower is polled alone for | Each further replica is polled after | A leader that no replica names is left after |
|---|---|---|---|---|
| host, unless it is registering | 2 s | 2 s | 2 s | 24 s |
| all others | 100 ms | 150 ms | 25 ms | 1.2 s |

That follower is one that the client is already connected to, if there is any, so a short pause of the leader costs no
handshakes. A replica holds each poll until a new leader is known. Hosts instead ask again at random, backing off to about 7 s, so
that an election does not wake thousands of them at once.

A call sent to a leader that has just died silently, along with one follower, reaches an already elected successor in
157 ms on average, and in 291 ms if that follower is the one polled first (`go test ./client -run '^$' -bench SilentFailover -benchtime 30x`, on
four cores of a 32-core Xeon VM).

## Limits

The first server had only a 32 MiB limit on requests, and timeouts on connections. Both were too weak:

- HTTP/2 lets one stream stall on a healthy connection, so each public call now has its own read and write deadlines.
- One request of 16 million empty task groups, two bytes each, took a replica to 3.0 GB and 10 s. Entries are now
  counted before decoding, and requests end at 8 MiB. The largest such request that gets decoded, and the largest that is
  turned away, each peak at about 70 MB.

## A mistyped rack to exclude

The audit found that `--exclude-rack` took any name, so a typing mistake could put tasks on the very rack that was to be avoided.

| Option | |
|---|---|
| The state machine refuses an unknown rack | Entries that are already in logs would apply differently. |
| The leader always refuses one, before it proposes | It breaks schedulers whose lists name retired or unfilled racks, which the released API allows. |
| The leader refuses one when `check_racks` is set, and the command always sets it | Chosen. A program that leaves it unset can still make the mistake. |

## Checking linearizability

`tests/linearizability` models a move as two operations, begin and end, since a read can see a task in between. An
unknown write never returns, and may or may not take effect. A refusal that was never proposed is left out of the
history, so that if it does take effect, nothing explains the reads. Hosts are paused but never killed, so lost tasks
are not covered.

| Defect put in on purpose | Seeds that caught it |
|---|---|
| The leader reads without confirming its majority | 1 of 3; 5 of 6 once a round paused the leader three times |
| The client says refused after an unknown attempt | 3 of 3 |
| A retry uses a new request id | 3 of 3 |

Without them, seeds 1 to 30 pass with two rounds of faults each: 285,563 calls, 4,173 of them left unknown.

## Bugs that tests found

| Bug | Found by | Fix |
|---|---|---|
| After every replica rebooted, a watch that was slightly behind ended with `OUT_OF_RANGE`. A replica restored from a snapshot had no history. | The watch in the linearizability test, on 8 of 20 seeds | Snapshots hold the last 16,384 changes. |
| A missing space in `keys.yaml` put the secret into the error message. | A table test of bad files | Runs of hexadecimal digits are cut from that error. |
| An end-to-end test restarted a killed replica while its port was still bound. A dying process loses its command line before its sockets. | A run of the whole suite under load | The test waits until the process is reaped. |
