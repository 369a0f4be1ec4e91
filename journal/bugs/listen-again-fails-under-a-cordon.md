# A cordon kept a listener from its own address

**Found by** an independent check of clients' records, after the release.

**How it showed.** A program crashed on a cordoned host, and `ListenAgain` was refused. No other host can take that address.

**Cause.** The restart was placed as any other.

**Fix.** A cordon alone no longer keeps a listener away. A drain still does, since it may call the host safe to switch off.

**Tests.** `TestAListenerComesBackUnderACordon`, and the script `listen-again-fails-under-a-cordon`.

**Cost.** It begins with cluster version 0.6.
