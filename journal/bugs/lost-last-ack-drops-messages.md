# A lost last acknowledgement dropped a slow reader's messages

**Found by** an independent test of the [mend for a lost reset](paused-sender-misses-a-lost-reset.md), which brought it back. The release does not have it. It is fixed for a `Conn`, and open for a Go task.

**How it showed.** A server sent 2 MB, saw `io.EOF` and closed its listener, while its packets were lost for half a second. The slow client got 105 of 200 messages, and `ErrReset`.

**Cause.** "Gone" also comes from a peer that has finished. The client's unacknowledged close made it count as a lost reset.

**Fix.** A `Conn` takes in all that has arrived before it fails, whatever "gone" means.

**Test.** `TestAStreamThatSpillsKeepsItsMessagesWhateverGoneMeans`, and the script `lost-last-ack-drops-a-conns-messages`.

**Cost.** A `Conn` may receive the unread messages of a stream whose reset was lost.

**Tried and left out,** for a Go task's paused stream (`lost-last-ack-drops-a-paused-tasks-messages`). Holding the error back once both ends have closed cures the script. But the property test then failed in 2 of about 24,000 cases,
since after a real reset such a stream's segments wait at an open window. It passed only with a new excuse for that case.
