# A CRIU move reset sockets' options in silence

**Found by** an independent test of the clients and connectors, which swept 106 pairs of socket and option.

**Symptom.** After a move, a socket with `UDP_SEGMENT` sent one datagram in place of three, and a sender with `MSG_ZEROCOPY` waited for ever for its completion (`criu-move-resets-socket-options`).
Twenty more options went back to their defaults.

**Cause.** CRIU's images omit them. Perch carried only three, which an earlier test had happened to try, and only options whose default is zero.

**Fix.** The table has every option that the sweep found and their relatives, each with its default. A move aborts for the three behind which the kernel keeps state that cannot be set:
`SO_ZEROCOPY` and `SO_TIMESTAMPING` number their notices, and the kernel's TLS has keys. The last two were reasoned, and not seen to fail.

**Tests.** `TestEveryOmittedOptionIsCarriedAndOnlyIfSet` and `TestZeroCopyIsRefused`.

**Cost.** About 40 more system calls for each socket, inside the freeze.

**The fix caused a bug,** which the same test found. `TCP_FASTOPEN` cannot be set on a connection, so a client that had set it could never move. It is now carried for listeners only,
with their `TCP_MAXSEG` and `TCP_WINDOW_CLAMP`, which on a connection are the kernel's own. The congestion control is carried too (`TestAListenersOptionsAreCarriedAndNotSetOnAConnection`).

**A sweep of 524 pairs,** by a later independent test, found two dozen rarer ones, which are now in the table too (`criu-move-resets-more-socket-options`). A later kernel's new options will need the same.
Comparing every option with a new socket's would find those, but many are the kernel's own readings, and cannot be set.
