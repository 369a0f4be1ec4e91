# A second copy of a SYN resets a connection that a cookie has opened (open)

**Found by** a run of all scripts on crowded cores, in which `paused-gateway-makes-a-server-get-requests-twice` ended with a reset. It did so in 3 of 23 runs with a capture.

**Cause.** All three captures had one shape, and the script's pause played no part:

1. A slow gateway made the task's host send a SYN through the other too.
2. The outside server answered one copy with a cookie, and the other with a request socket and another number.
3. The client took the cookie's answer. The server took neither its acknowledgement nor its request.
4. The request socket repeated its SYN-ACK. The client acknowledged that with a number after its request, which the server took for a bad cookie and reset.

Linux does the same to itself after a SYN that it has repeated, but only once a second has passed.

**A failed attempt.** Commit 52d6166c had the task's host drop any SYN-ACK but the one that the socket had taken, once that had sent data. The resets ended, but 5 of 19 crowded runs then had requests unanswered after 15 s.
The wrong guess was that only a full accept queue kept the request out. The captures show that the server ignores the cookie for as long as the request socket lives, which is about a minute. That is no better than a reset, so the commit was undone.

| Left to try | Risk |
|---|---|
| Answer the repeated SYN-ACK with a reset, which ends only the request socket | If the cookie has opened the connection after all, or a NAT sees it, it ends that too. |
| Have a gateway ignore a SYN that has waited, as it does a first segment | Two slow gateways would still pass a copy each. |

**Test.** `second-syn-resets-a-cookies-connection` is expected to fail.
