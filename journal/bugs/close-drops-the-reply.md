# `Conn.Close` lost the reply to an unread upload

**Found by** an independent test of the clients, in the release.

**How it showed.** A server answered a 1,500 KiB upload early, and closed. `Send` and `Close` returned nil, and the client got a reset and none of the answer.

**Cause.** `Close` let the held messages through. The first one was taken for new data, and reset the stream, which dropped its send queue.

**Fix.** `stream.Abandon`. What had arrived is discarded. Later data is not acknowledged, and draws the reset only once the peer has read everything.
So an upload that is still under way at the close no longer costs the reply either.

| Rejected on paper | Why |
|---|---|
| Acknowledge and discard later data | The uploader's EOF would prove a delivery that never happened. |
| Do that, but hold back the last acknowledgement | After a timeout the window is one segment, so the upload never moves on. |
| Reset once the reply is acknowledged | A paused peer has acknowledged segments that it has not read, and a reset drops them. |
| Wait for the peer without limit | An echo reads only while it can send, so both would wait for ever. A peer that keeps sending and reads nothing for 10 s is reset. |

**Tests.** `TestCloseDeliversTheReplyToAnUnreadUpload` and `TestAbandonedStreamWaitsForItsPeerToRead`.

**Cost.** The reset can come one retransmission later. No format changes.
