# A revived checkpoint delivers a message again (open)

**Found by** an independent check of clients' records, after the release.

**How it shows.** A Go task moves with an unread message. Its target reads it, and dies before the source hears that it runs. After `perch task restart --from-checkpoint` the source's copy gets the same message.

**Cause.** `stream.ResetOld` delivers what the old streams had acknowledged, as is promised. It is also promised that no message reaches both copies.

**Why the source cannot fix it.** The script and its control differ only in whether the target reads before it dies. The source receives the same packets in both. So delivering repeats the message in one, and dropping loses an acknowledged message in the other.

| Considered, and not built | Why |
|---|---|
| Drop unread messages at a revival | It loses acknowledged data whenever the target dies before it runs. |
| The target holds inherited messages until the source or the store knows that it runs | This would keep both promises. It adds a round trip to those streams, and a step to the handoff that hosts of 0.5 lack. It is the fix to try. |

**Test.** The script `checkpoint-delivers-a-message-again`, which is expected to fail.
