# A move changes the time of a Unix listener's file

**Found by** an independent test of the latest fixes. It is older than those, and open. `move-changes-the-time-of-a-listeners-file` shows it.

**How it shows.** After a live move, a bound socket's file has the time of the move as its modification time.

**Cause.** CRIU binds it anew, and `readSocketAttributes` leaves that time out on purpose: by it, a claim on shared storage tells the target's file from the source's.

No fix was tried. It needs another way to tell those apart.
