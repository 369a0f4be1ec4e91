# A revived checkpoint delivers a message again (open)

**Found by** an independent check of clients' records, after the release.

**How it shows.** A Go task moves with an unread message. Its target reads it, and dies before the source hears that it runs. After `perch task restart --from-checkpoint` the source's copy gets the same message.

**Cause.** Both copies hold what was acknowledged and unread at the freeze, and a revival delivers that. The same holds the other way round, for a source that thaws its task after the target has restored it.

**Attempt, undone.** The copy that ran withheld those streams until the other host had yielded its copy, or the store had closed the move. That cured the script, and an independent test of streams then found four regressions.

| Script | What the attempt did |
|---|---|
| `unread-message-costs-the-last-checkpoint` | A target yielded its copy to a source that then died, though nobody had read anything. That is lost data. |
| `withheld-message-follows-a-new-copys` | A task heard a peer's old epoch after its new one. |
| `dead-target-stalls-a-stream-without-a-majority` | A stream waited for as long as the majority was away: 8 s, against 24 ms. |
| `move-from-0-5-stalls-a-stream-without-a-majority` | The same with no host failing, since 0.5 never yields. |

Each is worse than a repeat after a restart that warns of repeated work. They now guard against another such attempt.

**Why no fix keeps every promise.** Take a running copy whose other host is silent, and which reaches no majority. Either that host is dead, or it is alive beside a majority that is about to revive its copy, and the two look the same.
In the first case the message is due within 2 s, so the copy reads it in both. The reviving host in turn receives the same packets whether or not the other read before it fell silent.
So it repeats the message in one case, or loses an acknowledged one in the other.

**Test.** The script `checkpoint-delivers-a-message-again`, which is expected to fail. It cuts the target off as the task resumes, so a checkpoint is always revived.
It failed 6 of 6 runs before the attempt, and held 6 of 6 with it. Its agents are built from `$PERCH_SOURCE`: with the attempt's source and an older binary it held too, which had looked like a weak trigger.

**The record's checker** once reported that a stream reached two copies: message 1 at epoch 1, and message 35 at epoch 2. At that time it also rejected a checkpoint's first and only delivery, [wrongly](../record-checker-reviewed.md).
This bug would have broken the check of order as well, and only the one line was reported. So that false alarm is the likelier cause, but the record is gone.
