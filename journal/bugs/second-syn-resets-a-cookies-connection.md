# A second copy of a SYN reset a connection that a cookie had opened

**Found by** a run of all scripts on crowded cores, in which `paused-gateway-makes-a-server-get-requests-twice` ended with a reset. It did so in 3 of 23 runs with a capture.

**Cause.** All three captures had one shape, and the pause played no part:

1. A slow gateway made the task's host send a SYN through the other too.
2. The outside server answered one copy with a cookie, and the other with a request socket and another number.
3. The client took the cookie's answer. The server's accept queue was full, so it dropped the client's acknowledgement and request.
4. The request socket repeated its SYN-ACK. The client acknowledged that with a number after its request, which the server took for a bad cookie and reset.

Linux does the same to itself after a SYN that it has repeated, but only once a second has passed.

**Fix.** The task's host already follows each outside connection until it is answered. Once the task has sent data there, the host drops any SYN-ACK but the one that the socket has taken (`path/unanswered.go`).

**Cost.** A lookup in a map for each SYN-ACK from outside.

**Test.** `TestTheAnswerToASecondSYNReachesNoSocketThatHasSentData` failed before.
