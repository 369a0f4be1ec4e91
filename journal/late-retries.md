# A retry that comes too late

## The problem

The store remembers a request id for ten minutes. A caller that was suspended for twelve retried, and 100 tasks became
200. A resumed drain drained its rack again. The client was meant to give up after five minutes of doubt, but it measured
them itself, and a paused process cannot.

## Options

| Option | What was wrong with it |
|---|---|
| Fix the client's timer | The pause can fall between its check and its send. A suspended machine's monotonic clock also stands still. |
| Send the request's age | The same, and it trusts the caller's clock. |
| Send the last revision that the client saw | After an idle hour it is old, so the first failover would end in "unknown". |
| Sessions, as in Raft's thesis | New replicated state, which expires in its turn. |
| **Send a reading of the store's own clock** | Chosen. |

The state machine already has a clock that decides when to forget. If an id is not remembered and its date is older than
that, or in the future as after a restore, the leader answers "unknown" and proposes nothing. The check needs no stored
state, and no clock but the store's.

The date is a suffix of the id. A header was the first plan, but one batch carries many writes, and an operator who
repeats `--request-id` from an error message would have dropped it. The client reads the clock at most every 20 s. If
that reading is older than it looks, the store says so, and the client dates the request again, provided that no attempt
can have taken effect.

An id with no date keeps the old ten minutes, so callers that make their own are not broken.

## A frozen replica

Two frozen replicas of five delayed a host's registration by 22 s. Their kernels accept connections, so a host waited out
the whole handshake, and then backed off as well. A shorter wait would abandon the queue in which a herd waits on purpose,
and dialling several at once would multiply the herd. So a replica now sends one byte as it queues a host. A host that has
none in 2 s moves on without a pause.
