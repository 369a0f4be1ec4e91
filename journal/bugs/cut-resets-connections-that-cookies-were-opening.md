# A cut reset connections that SYN cookies were opening

**Found by** an independent test of the packet path.

**How it showed.** A server answered by SYN cookies, and its host was cut off three times. 14 to 17 of about 1,900 connections were reset.

**Cause.** A capture at both ends showed it. The SYN-ACK reached the client just before the cut, but its receipt did not come back, so the server's agent sent it again afterwards.
The client had by then sent its request. It answered the repeat with an acknowledgement that is numbered after that request, and this overtook the request's own repair. A listener that has only a cookie resets any segment but the first.
Linux never repeats a cookie's SYN-ACK by itself, so plain networks rarely meet this.

**Fix.** The client's agent drops a SYN-ACK while it keeps that connection's first data (`path/connections.go`). It is about to resend that data, which ends the handshake as well.

**Cost.** None that can be measured: the agent already looked the connection up.

**Tests.** `cut-resets-connections-that-cookies-were-opening`, and `TestARepeatedSYNACKReachesNoSocketWhoseRequestIsKept`. The script failed before.
