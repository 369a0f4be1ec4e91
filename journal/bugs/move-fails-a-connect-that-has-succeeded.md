# A move by CRIU failed a connect that had succeeded

**Found** by an independent test, on busy cores. It is in 0.6 too.

**Cause.** A thread that is stopped in a blocking `connect` repeats the call. At the source the socket is established but still marked as connecting, so the repeat succeeds. A restored socket is marked as connected, and gives `EISCONN`.

**Fix.** If such a thread's socket has a peer, its image is edited so that the call has returned zero (`connecting_amd64.go`). Aborting the move would have been simpler, but a busy client is nearly always in that state.
A standby still refuses the state in its freeze, and so leaves such a task to CRIU. Other architectures lack the fix.

**Test.** `move-fails-a-connect-that-has-succeeded`.
