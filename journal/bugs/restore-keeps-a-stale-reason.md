# A restore kept a stale reason for a cordon, and cordoned programs

**Found by** independent tests of the operator's tools and of the clients.

**How it showed.** A host had one reason at the backup, and another when the store was lost. After the restore it had only the first, so lifting that put a drained host back in service. And a program with a fixed host name, which was not running
at the restore, was cordoned for being off, so its next `Dial` was refused.

**Cause.** The census added `restored` only to hosts with no cordon, and to every host that was off.

**Fix.** A host that a router further on has as cordoned always gets `restored`. One that offers nothing but its own program gets it only then.

**Tests.** `TestLiftingTheBackupsReasonDoesNotLiftALaterCordon` and `TestAProgramThatWasOffAtARestoreCanDialAgain`.

**Cost.** One more reason to lift after a restore.
