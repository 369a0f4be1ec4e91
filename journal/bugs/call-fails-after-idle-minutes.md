# Calls failed for a second after five idle minutes

**Found by** an independent review of the release's remaining packages.

**How it showed.** A call five minutes after a client's last failed with "client conn not usable", and the Go client counted it as in doubt.

**Cause.** The server ends an idle connection with GOAWAY, and closes it a second later. `ClientConn.Err` stays nil in between, and the client trusted it.

**Fix.** A connection that has no call and room for none is dialled again. That alone leaves a call that crosses the GOAWAY on the wire in doubt, so
the client also hangs up 30 s before the server would.

**Tests.** `TestACallJustAfterTheIdleTimeoutDialsAgain` and `TestAnIdleClientHangsUpBeforeTheServer`, on a fake clock. Both fail without the fix.

**Cost.** A handshake after 4.5 idle minutes, and not after 5.
