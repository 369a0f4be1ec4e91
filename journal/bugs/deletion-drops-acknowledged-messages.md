# A deleted sender's acknowledged messages were dropped

**Found by** an independent test of the clients and connectors.

**Symptom.** A task sent 200 messages, closed, got `Delivered` and was deleted. Its slow reader got 158, and `ErrPeerGone`.

**Cause.** `onPeerEnded` kept unread segments only if this end had closed too. The reader's window update was refused, and
that freed them. The release did not have this: it came with `ErrPeerGone`.

**Fix.** Unless the peer has reset the stream, its error follows the acknowledged messages. A Go task's paused stream stays until
it is read. A `Conn` takes them all into its inbox and fails at once, so `Send` learns of the error as soon as before. It does
so at `ErrTimeout` too, which no test covers.

Two cures were rejected by argument. Delivering to a paused Go task would make a relay drop messages at `ErrFull`, and then see a
clean end. Always waiting would hang a task that pauses until `Writable`.

**Test.** `TestAcknowledgedMessagesOutliveTheirSender`, and the script of this name. `TestAFullStreamFailsThoughItIsPaused` guards
against the hang.

**Cost.** A Go task hears the error only once it has read. A failed `Conn` may hold 1.2 MiB more. A Go task's stream that is both
paused and full, or that times out, still drops what is unread, and reports the error.
