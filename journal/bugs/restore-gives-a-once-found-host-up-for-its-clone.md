# A restore gave a once-found host up for its clone

**Found by** an independent test that checked its record of clients against the promises. Release 0.7 has it.

**How it showed.** As in [the bug before it](restore-that-lists-a-host-gives-it-up-for-its-clone.md), but the listed host had once rejoined after an earlier restore, and its clone answered first. The host was switched off, and its program was stopped.

**Cause.** Its incarnation still counted as one of lost history. Such a host was given up if it was silent, before the store asked whether the clone's name could be from another timeline.

**Fix.** Either reason now keeps the host, as `NAME@ADDRESS`.

The tester also suspected, by reading, that an old record which already has that name makes the store give the host up. A test bore that out. Such a record, if it is off, now gets its incarnation as a suffix. Both rules are part of edition 6.

**Cost.** A host that was really replaced stays listed in a few more cases, until it is stated off.

**Tests.** The script of this name, and `TestAListedHostKeepsItsTasksWhateverItsPast`.
