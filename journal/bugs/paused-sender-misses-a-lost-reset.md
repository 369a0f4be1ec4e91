# A paused sender did not hear of a reset that was lost

**Found by** the property test `TestMessagesArriveOnceAndInOrder`, in CI. It came with the [fix that keeps acknowledged messages](deletion-drops-acknowledged-messages.md), and showed in about one case of 2,000.

**How it showed.** A task paused a stream that had unread messages, and sent on it. Its peer had reset the stream, and that packet was lost. The task's segments then waited at an open window, with no error.

**Cause.** The peer answers "gone", which that fix took for a departure, and so held back until the messages were read.

**Fix.** "Gone" ends a stream at once if it has unacknowledged data and has not heard of a restart or a deletion. A reset drops unread messages anyway.

**Test.** `TestAPausedSenderHearsOfAResetThatWasLost`. The property test failed in three of six runs of 1,500 cases before, and in none of six after.

**Cost.** One more flag in a stream's checkpoint, set only while its peer has gone and messages are unread. Earlier checkpoints restore as before.

**What failed.** The first version went by the waiting error, which a move forgets. `TestAcknowledgedMessagesOutliveTheirSender` caught it dropping the messages of a task that replied and then moved.
