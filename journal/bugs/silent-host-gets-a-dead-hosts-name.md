# A silent host was taken for the last one at its address

**Found by** an independent test of the operator's tools.

**How it showed.** After the backup a host died, and a new machine took its address. That machine was silent during the restore, and was listed under the dead host's name. When the real owner of the name registered elsewhere, the newcomer was switched off and its program killed.

**Cause.** A router knows a host only by its address, and the census took the backup's name for it.

**Fix.** A silent host that has tasks keeps the backup's name only if one of them has been there since the backup, which proves that it is the same incarnation. Otherwise it goes by its address until it answers.

**Tests.** `TestASilentHostIsNotTakenForTheLastAtItsAddress`, and the script `silent-host-gets-a-dead-hosts-name`.

**Cost.** More silent hosts go by their addresses, which `perch host off` then needs.
