# A revived checkpoint delivered a message again

**Found by** an independent check of clients' records, after the release.

**How it showed.** A Go task moved with an unread message. Its target read it, and died before the source heard that it ran. After `perch task restart --from-checkpoint` the source's copy got the same message.

**Cause.** Both copies hold what was acknowledged and unread at the freeze, and a revival delivers that. The same held the other way round, for a source that thawed its task after the target had restored it.

**Fix.** The copy that runs withholds those streams, and claims them from the other host. That host yields once its own copy can never be revived. The store's closing of the move does as well, so a peer that is dead, or of 0.5, needs to say nothing.
The claim is a flag that 0.5 ignores, and the answer goes only to a host that has claimed.

| Considered, and not built | Why |
|---|---|
| Drop unread messages at a revival | It loses acknowledged data whenever the target dies before it runs. The source receives the same packets in both cases. |
| Wait for the store alone | Every such stream would stall while the store has no majority. |
| Keep the whole task frozen until then | The other copy is needed if this one fails to resume. |

**Tests.** `TestUnreadMessagesReachExactlyOneCopy`, `TestACommitDisclosesUnreadMessages`, `TestWithheldMessagesWaitAndThenComeAheadOfAnyError`, and the script `checkpoint-delivers-a-message-again`.
That script now accepts a restart that is refused for want of a checkpoint, and asks for exactly one delivery where it allowed none.

**Cost.** A stream with unread data waits one round trip between the hosts after the resume, and each resume looks at every stream. Neither was timed. If the other host is silent, the stream waits for the store, and so for a majority.
No design avoids that: the silent host may be alive, with a majority that is about to revive its copy.
