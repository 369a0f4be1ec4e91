# A move forgot the error that followed unread messages

**Found by** an independent test of [the fix that keeps acknowledged messages](restart-drops-acknowledged-messages.md), which caused it.

**Symptom.** A task that only receives had paused a stream with 5 messages unread. Its peer was restarted. It moved and read them,
and the stream then stayed open and silent.

**Cause.** The waiting error is not in the checkpoint, and reading a small backlog sends no packet, so nothing found it out again.
That fix's test hid this by sending after the move.

**Fix.** A stream with a waiting error is saved with an acknowledgement due. The new host sends it at once, and the answer, or
the refusal, brings an error back. No format changes, and other streams send nothing more.

**Test.** `TestAMoveKeepsTheErrorThatFollowsASmallBacklog`, and the script of this name.
`TestAcknowledgedMessagesOutliveTheirSender` no longer sends after the move.

**Cost.** The error after a restart is still `ErrReset`. The packet is sent once, so if it or its answer is lost, the task hears
only when it next sends (argued, not run). Saving the error itself would cure both, but needs a new checkpoint format.
